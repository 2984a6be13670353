#include "global/head/share_history.h"

#include <algorithm>
#include <cmath>

#include "numeric/residual.h"
#include "work/cutback.h"
#include "work/lateness.h"

namespace headwater {
namespace {

// More than can be unjudged at once, and enough deltas to pay what a change of share leaves owing.
constexpr std::size_t kRemembered = 8;
// About what kResidualBits miss of a delta.
constexpr float kSmallChange = 0.125;
// A closing delta holds the arrears over its share, and the region's model follows that delta.
constexpr float kMostEnlarged = 8;

}  // namespace

proto::Succession SuccessionOf(RegionId region, const Ledger& ledger, std::uint64_t max_staleness) {
  proto::Succession succession;
  succession.set_incarnation(ledger.standing(region).incarnation);
  const std::uint64_t newest = ledger.version().value_or(0);
  const auto may_count = [&](std::uint64_t version) {
    return version > ledger.tip().restored_at && succession.earlier_shares().size() < kRemembered &&
           !TooOld(version, succession.has_last_applied() ? succession.version() : newest,
                   max_staleness);
  };
  for (std::uint64_t version = newest; may_count(version); --version) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    if (!manifest.ok()) break;
    for (const proto::Judgement& judgement : manifest->judgements()) {
      const proto::DeltaId& delta = judgement.delta();
      if (delta.region() != region || !judgement.applied()) continue;
      if (!succession.has_last_applied()) {
        *succession.mutable_last_applied() = delta;
        succession.set_version(version);
        succession.set_share(judgement.share());
      } else if (delta.incarnation() == succession.last_applied().incarnation()) {
        (*succession.mutable_earlier_shares())[delta.sequence()] = judgement.share();
      }
    }
  }
  return succession;
}

void ShareHistory::OnJudged(const proto::DeltaHeader& delta, const proto::Judgement& judgement) {
  const float share = judgement.applied() ? judgement.share() : 0;
  if (delta.has_closing_share()) {
    largest_ = 0;
    for (Entry& entry : entries_) entry.left_much = false;
  } else if (judgement.applied()) {
    last_ = share;
    last_discount_ = FromProto(judgement.cutback()).discount;
    if (HoldsWorkBack(delta.bits())) largest_ = std::max(largest_, share);
  }
  const bool left_much = !delta.has_closing_share() && delta.bits() < kResidualBits;
  entries_.push_back({delta.id().sequence(), share, left_much && !delta.withdrawn()});
  if (entries_.size() > kRemembered) entries_.pop_front();
}

void ShareHistory::Describe(bool closing, proto::Task::Seal& seal) const {
  for (const Entry& entry : entries_) (*seal.mutable_shares())[entry.sequence] = entry.share;
  if (!closing || !last_) return;
  seal.mutable_closing()->set_last_share(*last_);
  seal.mutable_closing()->set_share(worth());
}

// The last delta's share has a discount in it already, which must not be taken twice.
std::optional<float> ShareHistory::ClosingShare(double discount) const {
  if (!last_) return std::nullopt;
  return static_cast<float>(worth() / std::max(discount, last_discount_));
}

float ShareHistory::worth() const { return std::max(last_.value(), largest_ / kMostEnlarged); }

bool ShareHistory::in_arrears() const {
  return std::ranges::adjacent_find(entries_, [](const Entry& entry, const Entry& next) {
           return entry.left_much &&
                  std::abs(next.share - entry.share) > kSmallChange * entry.share;
         }) != entries_.end();
}

}  // namespace headwater
