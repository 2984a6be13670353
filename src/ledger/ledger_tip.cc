#include "ledger/ledger_tip.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "base/layout.h"
#include "base/recipe.h"
#include "base/try.h"
#include "config/config.h"
#include "work/figures.h"

namespace headwater {
namespace {

Error Refusal(const proto::Manifest& manifest, const std::string& reason) {
  return {ErrorCode::kInvalid, "manifest " + std::to_string(manifest.index()) + " " + reason};
}

Status CheckVersion(const proto::Manifest& manifest, VersionNumber next_version) {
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

Status CheckVoters(const proto::Manifest& manifest) {
  if (manifest.voters().empty()) return {};
  const auto count = static_cast<std::uint32_t>(manifest.voters_size());
  bool valid = count >= kFewestVoters && count <= kMaxVoters;
  std::uint32_t next = 0;
  for (const proto::Seat& seat : manifest.voters()) {
    valid = valid && seat.region() >= next && seat.region() < kMaxRegions &&
            seat.machine() < kMaxStripes + kMaxSpares;
    next = seat.region() + 1;
  }
  if (!valid) return Refusal(manifest, "names an impossible set of voters");
  // Only the old voters would have stored that version.
  if (manifest.has_payload()) return Refusal(manifest, "changes the voters and makes a version");
  return {};
}

Status AdvanceHistory(LedgerTip& next, const proto::Manifest& manifest) {
  if (manifest.has_restore()) {
    const auto from = next.kept->find(manifest.restore().from());
    if (from == next.kept->end() || !from->second.has_payload() ||
        FromProto(from->second.payload().digest()) != FromProto(manifest.payload().digest()) ||
        std::ranges::any_of(manifest.judgements(), &proto::Judgement::applied)) {
      return Refusal(manifest, "restores something other than a kept version");
    }
    // A restore that is repeated changes no weight, so what undid the first undoes both.
    // If a closing version came between them, the manifest lists that undo again.
    const bool is_repeat =
        next.restored_from == manifest.restore().from() &&
        (next.restored_at + 1 == next.versions ||
         std::ranges::count(manifest.kept(), next.undo.value(), &proto::Kept::version) > 0);
    if (!is_repeat) next.undo = next.Replaced();
    next.restored_at = manifest.version();
    next.restored_from = manifest.restore().from();
  }
  if (manifest.has_payload()) ++next.versions;
  if (manifest.kept().empty() && manifest.released().empty()) return {};
  auto kept = std::make_shared<KeptVersions>(*next.kept);
  for (const proto::Kept& each : manifest.kept()) {
    if (each.version() == 0 || each.version() >= next.versions) {
      return Refusal(manifest, "keeps a version that has no checkpoint");
    }
    proto::Kept& known = (*kept)[each.version()];
    if (known.pinned() != each.pinned()) next.pins_at = manifest.index();
    known = each;
  }
  for (const VersionNumber version : manifest.released()) {
    if (const auto gone = kept->extract(version); gone && gone.mapped().pinned())
      next.pins_at = manifest.index();
  }
  next.kept = std::move(kept);
  return {};
}

}  // namespace

std::size_t CountMilestones(const KeptVersions& kept) {
  return std::ranges::count_if(kept, [](const auto& each) { return each.second.milestone(); });
}

Status LedgerTip::Take(const proto::Manifest& manifest, const Digest& digest) {
  if (manifest.index() != size + 1 || FromProto(manifest.parent()) != head) {
    return Refusal(manifest, "does not follow manifest " + std::to_string(size));
  }
  HW_TRY(CheckVersion(manifest, versions));
  for (const proto::Evaluation& evaluation : manifest.evaluations()) {
    if (evaluation.version() >= versions || !CheckFigures(evaluation).ok())
      return Refusal(manifest, "has an impossible evaluation");
  }
  HW_TRY(CheckVoters(manifest));
  if (manifest.has_recipe() && !CheckRecipe(manifest.recipe()).ok())
    return Refusal(manifest, "has an impossible recipe");
  for (const proto::Version& version : manifest.attested()) {
    if (version.number() < attested || version.number() >= versions) {
      return Refusal(manifest,
                     "attests version " + std::to_string(version.number()) + " out of turn");
    }
    attested = version.number() + 1;
  }
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId delta = FromProto(judgement.delta());
    RegionStanding& standing = standings[delta.region];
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
    RegionStanding& standing = standings[grant.region()];
    if (grant.incarnation() != standing.incarnation + 1) {
      return Refusal(manifest, "grants an incarnation out of turn");
    }
    if ((standing.nonce ^ grant.nonce()) % (1U << kMachineBits) != 0)
      standing.moved_at = manifest.has_payload() || versions == 0 ? versions : versions - 1;
    standing = {
        .incarnation = grant.incarnation(), .nonce = grant.nonce(), .moved_at = standing.moved_at};
  }
  ++size;
  head = digest;
  return AdvanceHistory(*this, manifest);
}

VersionNumber LedgerTip::Replaced() const {
  return versions - 1 == restored_at ? restored_from : VersionNumber(versions - 1);
}

Result<LedgerTip> LedgerTip::After(const proto::Manifest& manifest, const Digest& digest) const {
  HW_TRY(CheckUnderstood(manifest));
  LedgerTip next = *this;
  HW_TRY(next.Take(manifest, digest));
  return next;
}

}  // namespace headwater
