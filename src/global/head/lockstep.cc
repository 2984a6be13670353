#include "global/head/lockstep.h"

#include <algorithm>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"

namespace headwater {

bool Lockstep::Take(StripeId stripe, const proto::StripeReport& report) {
  if (report.rebuilds() != rebuilds_) return false;
  Position& position = stripes_.at(stripe);
  position.next_move = report.has_next_move() ? std::optional(report.next_move()) : std::nullopt;
  if (report.shard_digests().empty()) return false;
  position.version = report.applied();
  position.loaded = report.loaded();
  position.kept = report.kept_model();
  position.shard_digests.clear();
  for (const auto& digest : report.shard_digests()) {
    position.shard_digests.push_back(FromProto(digest));
  }
  position.momentum_digests.clear();
  for (const auto& digest : report.momentum_digests()) {
    position.momentum_digests.push_back(FromProto(digest));
  }

  std::vector<Digest> digests;
  std::vector<Digest> momentum;
  for (const Position& each : stripes_) {
    if (each.version != target_) return false;
    digests.insert(digests.end(), each.shard_digests.begin(), each.shard_digests.end());
    momentum.insert(momentum.end(), each.momentum_digests.begin(), each.momentum_digests.end());
  }
  HW_CHECK(!applied_ || applied_->number <= target_);
  applied_ = {report.applied(), DigestOfParts(digests)};
  if (applied_ == shown_) reproduced_ = applied_->number;
  const VersionNumber loaded = std::ranges::max_element(stripes_, {}, &Position::loaded)->loaded;
  // A later match says nothing about the versions before a load.
  if (std::exchange(loaded_, loaded) != loaded) {
    recent_digests_.clear();
    momentum_matched_.reset();
  }
  recent_digests_[applied_->number] = {*applied_, DigestOfParts(momentum)};
  if (recent_digests_.size() > kDigestsKept) recent_digests_.erase(recent_digests_.begin());
  return true;
}

// From a common version, none leaves until all can. On the way to the next, the target moves only
// for a stripe whose checkpoint lies beyond it, so that the quick never run from the slow.
void Lockstep::Advance() {
  if (at_end()) return;
  const bool together = level();
  const std::optional<VersionNumber> target = target_;
  for (const Position& each : stripes_) {
    if (together || !target || each.version < target) target_ = std::max(target_, each.next_move);
  }
}

bool Lockstep::at_end() const {
  return level() &&
         std::ranges::any_of(stripes_, [](const Position& each) { return !each.next_move; });
}

void Lockstep::Compare(const Truth& truth) {
  auto next = matched_ ? recent_digests_.upper_bound(*matched_) : recent_digests_.begin();
  for (; next != recent_digests_.end() && !wrong_; ++next) {
    const auto& [version, own] = *next;
    const std::optional<Attestation> right = truth(version);
    if (!right) continue;
    if (right->Contradicts(own)) {
      wrong_ = own.version;
    } else {
      matched_ = version;
      if (!momentum_matched_ && right->momentum == own.momentum) momentum_matched_ = version;
    }
  }
  if (matched_ >= last_wrong_) last_wrong_.reset();
}

// A match may be of the weights alone. Wrong momentum then shows in the version after it.
bool Lockstep::sound() const {
  const std::optional<VersionNumber> right = std::max(matched_, reproduced_);
  return applied_ && !wrong_ && (loaded_ == 0 || right > loaded_ || right == applied_->number);
}

std::optional<Attestation> Lockstep::Computed(VersionNumber version) const {
  const auto found = recent_digests_.find(version);
  return found == recent_digests_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Attestation> Lockstep::Matched(std::uint64_t first) const {
  std::vector<Attestation> versions;
  for (const auto& [version, own] : recent_digests_) {
    if (version < first || version > matched_) continue;
    const bool whole = loaded_ == 0 || (momentum_matched_ && version >= momentum_matched_);
    versions.push_back(whole ? own : Attestation{own.version});
  }
  return versions;
}

std::optional<Version> Lockstep::RebuildIfWrong() {
  if (!wrong_) return std::nullopt;
  // The checkpoint is to blame if it never gave a match, or if replaying from it didn't help.
  const bool proven = matched_ > loaded_ && !last_wrong_;
  Rebuild(proven ? matched_.value() : VersionNumber(std::max<VersionNumber>(loaded_, 1) - 1));
  last_wrong_ = wrong_->number;
  shown_.reset();
  return std::exchange(wrong_, std::nullopt);
}

void Lockstep::RebuildIfKeptInDoubt() {
  if (at_end() && !sound() && std::ranges::any_of(stripes_, &Position::kept)) Rebuild(UINT64_MAX);
}

void Lockstep::Rebuild(VersionNumber trusted_through) {
  rebuild_from_ = trusted_through;
  ++rebuilds_;
  std::ranges::fill(stripes_, Position{});
  target_.reset();
  applied_.reset();
  matched_.reset();
  momentum_matched_.reset();
  reproduced_.reset();
  recent_digests_.clear();
}

void Lockstep::Describe(proto::Course& course) const {
  if (target_) course.set_target(*target_);
  if (sound()) course.set_sound_through(applied_.value().number);
  course.set_rebuilds(rebuilds_);
  course.set_trusted_through(rebuild_from_);
}

}  // namespace headwater
