#include "global/leader/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/convert.h"
#include "base/try.h"
#include "global/leader/closing.h"
#include "global/leader/grants.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

// While this many wait for a majority, no other version is kept unasked.
constexpr std::ptrdiff_t kMostUnstored = 2;
// One that no majority has stored after this many versions, and four checkpoints, never will be.
constexpr std::uint64_t kVersionsToStore = 256;

const proto::Kept* FindStored(const proto::Report& report, VersionNumber version) {
  const auto found = std::ranges::find(report.stored_kept(), version, &proto::Kept::version);
  return found == report.stored_kept().end() ? nullptr : &*found;
}

// Whether the run's steps and tokens no longer go on from those of the version, which had `then`.
Result<bool> WasRewound(const Ledger& ledger, VersionNumber version, const Progress& then) {
  for (Progress later = ledger.progress(); later.rewinds > then.rewinds;) {
    const Result<proto::Manifest> made = ledger.Read(ledger.IndexOf(later.restore.version));
    HW_TRY(made);
    const VersionNumber before =
        made->restore().has_rewind() ? later.restore.from : later.restore.version - 1;
    if (before < version) return true;
    const Result<Progress> earlier = ledger.ProgressAt(before);
    HW_TRY(earlier);
    later = *earlier;
  }
  return false;
}

}  // namespace

bool IsStored(const proto::Kept& kept, std::uint32_t stripes) {
  return kept.has_payload() && HasParts(kept.payload(), stripes);
}

std::size_t CountPins(const KeptVersions& kept) {
  return std::ranges::count_if(
      kept, [](const auto& each) { return each.second.pinned() && !each.second.milestone(); });
}

std::string NameKept(const proto::Kept& kept) {
  return fmt::format("version {}, which {}", kept.version(),
                     kept.pinned() ? "is pinned" : "undoes the last restore");
}

std::string_view HowToRelease(const proto::Kept& kept) {
  return kept.pinned() ? "unpin it" : "the next restore releases it";
}

// The newest is never the one, unless it is alone.
std::uint64_t LeastMissed(std::span<const std::uint64_t> versions, std::uint64_t spacing) {
  std::size_t least = 0;
  double smallest = std::numeric_limits<double>::infinity();
  for (std::size_t at = 0; at + 1 < versions.size(); ++at) {
    const auto gap = static_cast<double>(versions[at + 1] - (at == 0 ? 0 : versions[at - 1]));
    const auto age = static_cast<double>(versions.back() - versions[at + 1] + spacing);
    if (gap / age >= smallest) continue;
    smallest = gap / age;
    least = at;
  }
  return versions[least];
}

std::optional<proto::Manifest> Historian::Restore() const {
  const LedgerTip& tip = ledger_.tip();
  for (const HeardOrder& heard : OpenOrders(roster_, ledger_, proto::Order::kRestore)) {
    const proto::Order::Restore& wish = heard.order.restore();
    const auto kept = tip.kept->find(wish.version());
    if (kept == tip.kept->end() || !IsStored(kept->second, config_.stripes)) continue;
    const Result<proto::Manifest> old = ledger_.Read(ledger_.IndexOf(wish.version()));
    const Result<Progress> then = ledger_.ProgressAt(wish.version());
    if (!old.ok() || !then.ok()) continue;
    const Result<bool> rewinds = wish.rewind() ? true : WasRewound(ledger_, wish.version(), *then);
    if (!rewinds.ok()) continue;
    proto::Manifest manifest;
    manifest.set_version(tip.versions);
    *manifest.mutable_payload() = kept->second.payload();
    *manifest.mutable_rule() = old->rule();
    manifest.mutable_rule()->clear_carry();
    manifest.mutable_rule()->clear_closing();
    *manifest.mutable_drift() = old->drift();
    manifest.mutable_restore()->set_from(wish.version());
    manifest.mutable_restore()->set_steps(then->steps - then->restore.undone_steps);
    if (*rewinds) {
      *manifest.mutable_restore()->mutable_rewind() = ToProto(Progress{then->steps, then->tokens});
    }
    // A site that leaves would otherwise bring back what the operator has just undone.
    if (const proto::Drains& drains = ledger_.drains(); drains.frozen() != drains.regions())
      manifest.set_frozen(drains.regions());
    // The version that it replaces is kept, so that the restore can be undone.
    if (tip.restored_from == wish.version() && tip.restored_at + 2 == tip.versions &&
        !AwaitsClosing(ledger_) && tip.kept->contains(tip.undo)) {
      *manifest.add_kept() = tip.kept->at(tip.undo);
    } else if (!tip.kept->contains(tip.Replaced())) {
      manifest.add_kept()->set_version(tip.Replaced());
    }
    return manifest;
  }
  return std::nullopt;
}

void Historian::Amend(proto::Manifest& manifest) const {
  const KeptVersions& before = *ledger_.tip().kept;
  KeptVersions kept = before;
  GrantPins(kept);
  RecordStored(kept);
  const std::size_t quota = Quota();
  Thin(kept, quota);
  const auto unstored = std::ranges::count_if(kept, [this](const auto& each) {
    return !each.second.has_payload() && !ledger_.tip().Protects(each.second);
  });
  if (const VersionNumber version = manifest.version(); version > 0 &&
                                                        version % config_.checkpoint_every == 0 &&
                                                        quota > 0 && unstored < kMostUnstored) {
    kept[version].set_version(version);
  }
  if (const auto mean = quota > 0 && IsDrained(roster_) ? RunningMean(ledger_) : std::nullopt)
    kept[*mean].set_version(*mean);
  PinMilestone(manifest, kept);
  for (const auto& [version, each] : kept) {
    const auto old = before.find(version);
    if (old == before.end() || old->second.pinned() != each.pinned() ||
        old->second.has_payload() != each.has_payload() ||
        old->second.payload().parts_size() != each.payload().parts_size()) {
      *manifest.add_kept() = each;
    }
  }
  for (const auto& [version, each] : before) {
    if (!kept.contains(version)) manifest.add_released(version);
  }
}

void Historian::GrantPins(KeptVersions& kept) const {
  for (const HeardOrder& heard : OpenOrders(roster_, ledger_, proto::Order::kPin)) {
    const VersionNumber version = heard.order.pin().version();
    const bool pin = heard.order.pin().pinned();
    if (version == 0 || version > ledger_.version() || (pin && CountPins(kept) >= kMaxPins))
      continue;
    if (!kept.contains(version)) {
      const Result<proto::Manifest> maker = ledger_.Read(ledger_.IndexOf(version));
      if (!maker.ok() || maker->has_restore()) continue;
    }
    kept[version].set_version(version);
    kept[version].set_pinned(pin);
    kept[version].clear_milestone();
  }
}

void Historian::PinMilestone(const proto::Manifest& manifest, KeptVersions& kept) const {
  if (!config_.keep_every_tokens || CountMilestones(kept) >= kMaxMilestones) return;
  // Their tokens may jump, but neither has a checkpoint of its own to keep.
  if (manifest.has_legacy() || manifest.has_restore()) return;
  const std::uint64_t every = *config_.keep_every_tokens;
  const Progress before = ledger_.progress();
  if (After(before, manifest).tokens / every <= before.tokens / every) return;
  proto::Kept& added = kept[manifest.version()];
  added.set_version(manifest.version());
  added.set_pinned(true);
  added.set_milestone(true);
}

void Historian::RecordStored(KeptVersions& kept) const {
  for (auto& [version, each] : kept) {
    for (const RegionId region :
         IsStored(each, config_.stripes) ? std::vector<RegionId>() : roster_.live_regions()) {
      const proto::Kept* candidate = FindStored(roster_.report(region), version);
      const auto alike = [&](const proto::Report& report) {
        const proto::Kept* stored = FindStored(report, candidate->version());
        return stored != nullptr &&
               FromProto(stored->payload().digest()) == FromProto(candidate->payload().digest());
      };
      if (candidate != nullptr && roster_.MajorityHas(alike))
        *each.mutable_payload() = candidate->payload();
    }
  }
}

std::vector<std::uint64_t> Historian::Periodic(const KeptVersions& kept) const {
  std::vector<std::uint64_t> versions;
  const std::optional<VersionNumber> mean = RunningMean(ledger_);
  for (const auto& [version, each] : kept) {
    if (each.has_payload() && !ledger_.tip().Protects(each) && version != mean)
      versions.push_back(version);
  }
  return versions;
}

// All hubs keep the same versions, so the largest `history` counts. One that this leader has never
// heard may have any, so then the history doesn't shrink.
std::size_t Historian::Quota() const {
  std::size_t quota = config_.history;
  for (RegionId region = 0; region < roster_.size(); ++region) {
    if (config_.regions[region].removed) continue;
    const proto::Report& report = roster_.report(region);
    quota = std::max(quota, report.nonce() == 0 ? Periodic(*ledger_.tip().kept).size()
                                                : std::size_t{report.history()});
  }
  return quota;
}

void Historian::Thin(KeptVersions& kept, std::size_t quota) const {
  const std::uint64_t patience = kVersionsToStore + 4 * config_.checkpoint_every;
  std::erase_if(kept, [&](const auto& each) {
    return !each.second.has_payload() && !ledger_.tip().Protects(each.second) &&
           each.first + patience < ledger_.version();
  });
  std::vector<std::uint64_t> versions = Periodic(kept);
  if (versions.size() <= quota) return;
  // While newer ones are in doubt, the operator is told to go back to that one.
  if (const proto::RunHealth health = ledger_.health(); quota > 0 && health.has_good_version()) {
    quota -= std::erase(versions, health.good_version());
  }
  while (versions.size() > quota) {
    const VersionNumber version = LeastMissed(versions, config_.checkpoint_every);
    kept.erase(version);
    std::erase(versions, version);
  }
}

}  // namespace headwater
