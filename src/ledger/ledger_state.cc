#include "ledger/ledger_state.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"

namespace headwater {
namespace {

void TakeWork(LedgerState& state, const proto::Manifest& manifest) {
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const proto::DeltaId& delta = judgement.delta();
    state.books[delta.region()].Take(judgement);
    state.fp32_tensors = std::max(state.fp32_tensors, judgement.tally().fp32_tensors());
    LedgerState::Starts& starts = state.judged[{delta.region(), delta.incarnation()}];
    if (starts.empty() || state.ChapterOf(starts.back().second) < state.ChapterOf(manifest.index()))
      starts.emplace_back(delta.sequence(), manifest.index());
  }
  for (const proto::Grant& grant : manifest.grants())
    state.books[grant.region()].Open(grant.incarnation());
  if (manifest.rule().outage() > 0 && !manifest.has_restore()) {
    state.last_outage = {manifest.version(), manifest.rule().outage()};
    for (const proto::Judgement& judgement : manifest.judgements()) {
      if (judgement.applied()) state.last_outage.regions.insert(judgement.delta().region());
    }
  }
}

void TakeDrains(proto::Drains& drains, const proto::Manifest& manifest) {
  if (manifest.has_drained() || manifest.has_frozen()) drains.set_changed_at(manifest.index());
  if (manifest.has_frozen()) drains.set_frozen(manifest.frozen());
  if (!manifest.has_drained()) return;
  drains.set_regions(manifest.drained());
  drains.set_time_s(manifest.time_s());
}

// Version 0 comes with or after the first grants, whose nonces are random.
std::uint64_t LineageOf(const proto::Manifest& first) {
  std::uint64_t lineage = FromProto(first.parent()).low ^ first.time_s();
  for (const proto::Grant& grant : first.grants()) lineage ^= grant.nonce();
  return lineage;
}

void BeginChapter(LedgerState& state) {
  if (!state.chapters.empty()) state.attested_from = state.chapters.back().attested_before;
  std::erase_if(state.attested, [&](const auto& each) {
    return each.first < state.attested_from && !state.tip.kept->contains(each.first);
  });
  state.chapters.push_back(
      {.progress_before = state.progress, .attested_before = state.tip.attested});
}

}  // namespace

void LedgerState::Take(const proto::Manifest& manifest, const Digest& digest) {
  if (tip.size % chapter_entries == 0) BeginChapter(*this);
  chapters.back().digest = Chained(chapters.back().digest, digest);
  if (manifest.has_payload() && (tip.versions == 0 || IndexOf(tip.versions - 1) != tip.size))
    version_runs.emplace_back(manifest.version(), manifest.index());
  HW_CHECK(tip.Take(manifest, digest).ok());
  if (tip.size == 1) origin = digest;
  progress = After(progress, manifest);
  seating.Take(manifest);
  health.Take(manifest);
  positions.Follow(manifest);
  TakeWork(*this, manifest);
  quarantines.Take(manifest);
  TakeDrains(drains, manifest);
  revocations.insert(revocations.end(), manifest.revocations().begin(),
                     manifest.revocations().end());
  if (manifest.has_recipe()) {
    recipe = manifest.recipe();
    recipe.set_changed_at(manifest.index());
  }
  if (manifest.has_restore()) restores.push_back(manifest.version());
  TakeAttested(manifest, attested);
  if (manifest.has_model()) {
    model = manifest.model();
    if (manifest.has_legacy()) later_constants = manifest.constants();
  } else if (manifest.has_constants() && tip.versions > 0) {
    later_constants.MergeFrom(manifest.constants());
  }
}

LedgerIndex LedgerState::IndexOf(VersionNumber version) const {
  HW_CHECK(version < tip.versions);
  const auto& [first_version, first_index] =
      *std::prev(std::ranges::upper_bound(version_runs, std::pair(version.value(), UINT64_MAX)));
  return first_index + (version - first_version);
}

void TakeAttested(const proto::Manifest& manifest, LedgerState::Attested& attested) {
  for (const proto::Version& version : manifest.attested())
    attested[version.number()] = {FromProto(version.digest()), FromProto(version.momentum())};
}

Progress After(Progress progress, const proto::Manifest& manifest) {
  if (!manifest.has_payload()) return progress;
  if (manifest.has_legacy()) progress = FromProto(manifest.legacy().progress());
  // A backup of release 0.3 has none to pass on.
  if (manifest.has_model() && progress.lineage == 0) progress.lineage = LineageOf(manifest);
  if (manifest.has_legacy()) return progress;
  progress.steps += manifest.steps();
  if (manifest.restore().has_rewind()) {
    progress.steps = manifest.restore().rewind().steps();
    progress.tokens = manifest.restore().rewind().tokens();
    ++progress.rewinds;
  }
  if (manifest.has_restore()) {
    progress.restore = {manifest.version(), manifest.restore().from(),
                        progress.steps - manifest.restore().steps()};
  }
  Unit finest = Unit::kUnknown;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied()) continue;
    progress.tokens += judgement.tokens();
    finest = std::max(finest, UnitNumbered(judgement.tally().counts()));
  }
  if (progress.unit == Unit::kUnknown) progress.unit = finest;
  return progress;
}

Digest Chained(const Digest& chapter, const Digest& entry) {
  return DigestOfParts(std::array{chapter, entry});
}

}  // namespace headwater
