#include "global/ledger.h"

#include <cmath>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"

namespace headwater {
namespace {

Error Refusal(const proto::Manifest& manifest, const std::string& reason) {
  return {ErrorCode::kInvalid, "manifest " + std::to_string(manifest.index()) + " " + reason};
}

Status CheckVersion(const proto::Manifest& manifest, std::uint64_t next_version) {
  if (manifest.has_model() != (manifest.has_payload() && next_version == 0)) {
    return Refusal(manifest, "must describe the model if, and only if, it makes version 0");
  }
  if (!manifest.has_payload()) return {};
  if (manifest.version() != next_version) {
    return Refusal(manifest, "does not make version " + std::to_string(next_version));
  }
  if (!std::isfinite(manifest.steps()) || manifest.steps() < 0) {
    return Refusal(manifest, "has an impossible number of steps");
  }
  if (manifest.has_model()) {
    const Result<Layout> layout = Layout::Of(FromProto(manifest.model()));
    if (!layout.ok()) return Refusal(manifest, "has a bad model: " + layout.error().message);
  }
  return {};
}

}  // namespace

Result<LedgerTip> LedgerTip::After(const proto::Manifest& manifest) const {
  if (manifest.index() != size + 1 || FromProto(manifest.parent()) != head) {
    return Refusal(manifest, "does not follow manifest " + std::to_string(size));
  }
  if (const Status status = CheckVersion(manifest, versions); !status.ok()) return status.error();

  LedgerTip next = *this;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId delta = FromProto(judgement.delta());
    RegionStanding& standing = next.standings[delta.region];
    if (delta.incarnation == 0 || delta.incarnation != standing.incarnation ||
        delta.sequence != standing.judged + 1) {
      return Refusal(manifest, "judges delta " + delta.Text() + " out of turn");
    }
    if (judgement.applied() && (!manifest.has_payload() || versions == 0)) {
      return Refusal(manifest, "applies delta " + delta.Text() + " without a step");
    }
    ++standing.judged;
  }
  for (const proto::Grant& grant : manifest.grants()) {
    RegionStanding& standing = next.standings[grant.region()];
    if (grant.incarnation() != standing.incarnation + 1) {
      return Refusal(manifest, "grants an incarnation out of turn");
    }
    standing = {.incarnation = grant.incarnation(), .nonce = grant.nonce()};
  }
  ++next.size;
  next.head = DigestOf(manifest);
  if (manifest.has_payload()) ++next.versions;
  return next;
}

Status Ledger::Admits(const proto::Manifest& manifest) const {
  const Result<LedgerTip> next = tip_.After(manifest);
  return next.ok() ? Status() : next.error();
}

void Ledger::Append(const proto::Manifest& manifest) {
  Result<LedgerTip> next = tip_.After(manifest);
  HW_CHECK(next.ok());
  tip_ = *std::move(next);
  manifests_.push_back(manifest.SerializeAsString());

  Progress progress = versions_.empty() ? Progress{} : versions_.back().progress;
  progress.steps += manifest.steps();
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const proto::DeltaId& delta = judgement.delta();
    applied_[{delta.region(), delta.incarnation()}].push_back(judgement.applied());
    if (judgement.applied()) progress.tokens += judgement.tokens();
  }
  if (manifest.has_payload()) versions_.push_back({manifest.index(), progress});
  if (manifest.has_model()) {
    layout_ = std::make_shared<const Layout>(*Layout::Of(FromProto(manifest.model())));
  }
}

std::uint64_t Ledger::size() const { return tip_.size; }

Digest Ledger::head() const { return tip_.head; }

proto::Manifest Ledger::at(std::uint64_t index) const {
  HW_CHECK(index >= 1 && index <= size());
  proto::Manifest manifest;
  HW_CHECK(manifest.ParseFromString(manifests_[index - 1]));
  return manifest;
}

std::optional<std::uint64_t> Ledger::version() const {
  if (versions_.empty()) return std::nullopt;
  return versions_.size() - 1;
}

std::shared_ptr<const Layout> Ledger::layout() const { return layout_; }

std::uint64_t Ledger::IndexOf(std::uint64_t version) const {
  HW_CHECK(version < versions_.size());
  return versions_[version].index;
}

Progress Ledger::ProgressAt(std::uint64_t version) const {
  HW_CHECK(version < versions_.size());
  return versions_[version].progress;
}

RegionStanding Ledger::standing(RegionId region) const {
  const auto found = tip_.standings.find(region);
  return found == tip_.standings.end() ? RegionStanding{} : found->second;
}

Verdict Ledger::Lookup(const DeltaId& delta) const {
  const auto judged = applied_.find({delta.region, delta.incarnation});
  if (judged != applied_.end() && delta.sequence >= 1 && delta.sequence <= judged->second.size()) {
    return judged->second[delta.sequence - 1] ? Verdict::kApplied : Verdict::kRefusedStale;
  }
  const bool closed = delta.incarnation < standing(delta.region).incarnation;
  return closed ? Verdict::kRefusedClosed : Verdict::kPending;
}

Digest DigestOf(const proto::Manifest& manifest) {
  return DigestOf(AsBytes(manifest.SerializeAsString()));
}

}  // namespace headwater
