#include "global/leader/history.h"

#include <algorithm>
#include <limits>

#include "base/convert.h"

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

}  // namespace

bool IsStored(const proto::Kept& kept, std::uint32_t stripes) {
  const auto parts = static_cast<std::uint32_t>(std::max(1, kept.payload().parts_size()));
  return kept.has_payload() && parts == stripes;
}

std::size_t CountPins(const KeptVersions& kept) {
  return std::ranges::count_if(kept, [](const auto& each) { return each.second.pinned(); });
}

bool Granted(const proto::Wish& wish, const LedgerTip& tip) {
  if (wish.kind() == proto::Wish::RESTORE) return tip.restored_at != wish.restored_at();
  const auto kept = tip.kept->find(wish.version());
  return (kept != tip.kept->end() && kept->second.pinned()) == (wish.kind() == proto::Wish::PIN);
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
  for (const RegionId region : roster_.live_regions()) {
    const proto::Wish& wish = roster_.report(region).wish();
    const auto kept = tip.kept->find(wish.version());
    if (wish.kind() != proto::Wish::RESTORE || Granted(wish, tip) || kept == tip.kept->end() ||
        !IsStored(kept->second, config_.stripes)) {
      continue;
    }
    const Result<proto::Manifest> old = ledger_.Read(ledger_.IndexOf(wish.version()));
    if (!old.ok()) continue;
    proto::Manifest manifest;
    manifest.set_version(tip.versions);
    *manifest.mutable_payload() = kept->second.payload();
    *manifest.mutable_rule() = old->rule();
    manifest.mutable_rule()->clear_carry();
    manifest.mutable_rule()->clear_closing();
    *manifest.mutable_drift() = old->drift();
    const Progress then = ledger_.ProgressAt(wish.version());
    manifest.mutable_restore()->set_from(wish.version());
    manifest.mutable_restore()->set_steps(then.steps - then.restore.undone_steps);
    // The version that it replaces is kept, so that the restore can be undone.
    const std::uint64_t last = tip.versions - 1;
    if (last != tip.restored_at && !tip.kept->contains(last))
      manifest.add_kept()->set_version(last);
    return manifest;
  }
  return std::nullopt;
}

void Historian::Amend(proto::Manifest& manifest) const {
  const KeptVersions& before = *ledger_.tip().kept;
  KeptVersions kept = before;
  GrantPins(kept);
  RecordStored(kept);
  Thin(kept);
  const auto unstored = std::ranges::count_if(
      kept, [](const auto& each) { return !each.second.has_payload() && !each.second.pinned(); });
  if (const VersionNumber version = manifest.version();
      version > 0 && version % config_.checkpoint_every == 0 && config_.history > 0 &&
      unstored < kMostUnstored) {
    kept[version].set_version(version);
  }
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
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    const proto::Wish& wish = report.wish();
    const VersionNumber version = wish.version();
    if (!report.has_wish() || wish.kind() == proto::Wish::RESTORE || Granted(wish, ledger_.tip()))
      continue;
    const bool pin = wish.kind() == proto::Wish::PIN;
    if (version == 0 || version > ledger_.version() || (pin && CountPins(kept) >= kMaxPins) ||
        ledger_.ProgressAt(version).restore.version == version) {
      continue;
    }
    kept[version].set_version(version);
    kept[version].set_pinned(pin);
  }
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

void Historian::Thin(KeptVersions& kept) const {
  const std::uint64_t patience = kVersionsToStore + 4 * config_.checkpoint_every;
  std::erase_if(kept, [&](const auto& each) {
    return !each.second.has_payload() && each.first + patience < ledger_.version();
  });
  std::vector<std::uint64_t> versions;
  for (const auto& [version, each] : kept) {
    const bool undoes_restore = version + 1 == ledger_.tip().restored_at;
    if (each.has_payload() && !each.pinned() && !undoes_restore) versions.push_back(version);
  }
  while (versions.size() > config_.history) {
    const VersionNumber version = LeastMissed(versions, config_.checkpoint_every);
    kept.erase(version);
    std::erase(versions, version);
  }
}

}  // namespace headwater
