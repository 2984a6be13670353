#include "store/disk_owner.h"

#include <fmt/format.h>

#include <sstream>

#include "base/digest.h"

namespace headwater {
namespace {

constexpr std::string_view kNoReplica = " (no replica)";

constexpr std::uint64_t kRunTag = TagFromTop(1);
constexpr std::uint64_t kRegionTag = TagFromTop(2);
constexpr std::uint64_t kRegionsTag = TagFromTop(3);
constexpr std::uint64_t kOriginTag = TagFromTop(6);

std::string PlaceText(const DiskOwner& owner) {
  if (owner.stripe == 0 && owner.stripes == 1) return owner.region;
  return fmt::format("{} {}/{}", owner.region, owner.stripe, owner.stripes);
}

void ParsePlace(const std::string& text, DiskOwner& owner) {
  std::istringstream words(text);
  char slash = 0;
  words >> owner.region >> owner.stripe >> slash >> owner.stripes;
}

std::string MachineText(const DiskOwner& owner) {
  return owner.stripe < owner.stripes ? fmt::format("--stripe {}", owner.stripe)
                                      : fmt::format("--spare {}", owner.stripe - owner.stripes);
}

}  // namespace

DiskOwner DiskOwner::Of(const ClusterConfig& config, RegionId self, std::uint32_t stripe,
                        const DiskOrigin& origin) {
  std::vector<std::string> regions;
  for (const RegionConfig& region : config.regions) {
    regions.push_back(region.replica ? region.name : region.name + std::string(kNoReplica));
  }
  return {config.run,
          config.regions[self].name,
          fmt::to_string(fmt::join(regions, ", ")),
          stripe,
          config.stripes,
          origin};
}

// Format 1 has no origin.
std::optional<DiskOwner> DiskOwner::From(const Records& records) {
  if (!records.contains(kRunTag) || !records.contains(kRegionTag) ||
      !records.contains(kRegionsTag)) {
    return std::nullopt;
  }
  DiskOwner owner{.run = TextOf(records.at(kRunTag)),
                  .regions = TextOf(records.at(kRegionsTag)),
                  .origin = ValueOf<DiskOrigin>(records, kOriginTag).value_or(DiskOrigin())};
  ParsePlace(TextOf(records.at(kRegionTag)), owner);
  if (owner.stripes == 0 || owner.stripes > kMaxStripes) return std::nullopt;
  return owner;
}

// The origin comes first, so that no file which is cut short has the rest without it.
void DiskOwner::AppendTo(const FileKind& kind, Bytes& out) const {
  AppendRecord(kind, kOriginTag, ViewOf(origin), out);
  AppendRecord(kind, kRunTag, AsBytes(run), out);
  AppendRecord(kind, kRegionTag, AsBytes(PlaceText(*this)), out);
  AppendRecord(kind, kRegionsTag, AsBytes(regions), out);
}

bool DiskOwner::SameVoters(const DiskOwner& other) const {
  const auto& [shorter, longer] = std::minmax(regions, other.regions);
  if (!(longer + ",").starts_with(shorter + ",")) return false;
  std::istringstream appended(longer.substr(std::min(shorter.size() + 1, longer.size())));
  for (std::string region; std::getline(appended, region, ',');) {
    if (!region.ends_with(kNoReplica)) return false;
  }
  return true;
}

Digest DiskOwner::Mark() const {
  return DigestOfParts(std::vector{DigestOf(AsBytes(run)), DigestOf(ViewOf(origin))});
}

Bytes FileStart(const FileKind& kind, const DiskOwner& owner) {
  Bytes out = Preamble(kind);
  owner.AppendTo(kind, out);
  return out;
}

Status CheckPlace(const Path& folder, const DiskOwner& found, const DiskOwner& wanted) {
  std::string cause;
  if (found.run != wanted.run || found.region != wanted.region) {
    cause = fmt::format(
        "is the disk of region {:?} in run {:?}, not of region {:?} in run {:?}; give this hub "
        "another folder with --data",
        found.region, found.run, wanted.region, wanted.run);
  } else if (found.origin.authority != wanted.origin.authority &&
             found.origin.authority != Digest() && wanted.origin.authority != Digest()) {
    cause = fmt::format(
        "{} {:?}, or from an earlier start of this one. If this hub was given the wrong credential "
        "or cluster file, put the right one back. Otherwise move that folder away, or give this "
        "hub another with --data",
        kOfASiblingRun, found.run);
  } else if (found.origin.restarts < wanted.origin.restarts) {
    cause =
        "is from before an earlier release's `format --again` started the run over. Move that "
        "folder away, or give this hub another with --data";
  } else if (found.stripes != wanted.stripes) {
    cause = fmt::format(
        "is from a run with stripes = {}, and the cluster file now has {}, so put the file back, "
        "or copy the hub's disks with `headwater restripe`",
        found.stripes, wanted.stripes);
  } else if (found.stripe != wanted.stripe) {
    cause = fmt::format(
        "is the disk of the machine that runs with {}, not with {}; give this one another folder "
        "with --data",
        MachineText(found), MachineText(wanted));
  } else {
    return {};
  }
  return Error{ErrorCode::kRefused, folder.string() + " " + cause};
}

}  // namespace headwater
