// Whose disk a folder is. Each of its small files says so, so that damage to one orphans no other.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/config.h"
#include "store/records.h"

namespace headwater {

inline constexpr std::string_view kOfASiblingRun = "is from another run that was also named";

// Tells apart runs that have one name.
struct DiskOrigin {
  Digest authority;  // Of the start. Earlier releases left it zero until the disk was served.
  std::uint64_t restarts = 0;  // Earlier releases counted formats, and payloads are marked with it.

  friend bool operator==(const DiskOrigin&, const DiskOrigin&) = default;
};

struct DiskOwner {
  std::string run;
  std::string region;
  std::string regions;  // All of the run's, in order, and which of them vote.
  std::uint32_t stripe = 0;
  std::uint32_t stripes = 1;
  DiskOrigin origin;

  static DiskOwner Of(const ClusterConfig& config, RegionId self, std::uint32_t stripe = 0,
                      const DiskOrigin& origin = {});
  // Empty unless all of its records are there.
  static std::optional<DiskOwner> From(const Records& records);
  void AppendTo(const FileKind& kind, Bytes& out) const;

  // Whether one list of regions is the other, with none but regions that don't vote appended.
  [[nodiscard]] bool SameVoters(const DiskOwner& other) const;
  // Names the run and its origin, in each payload.
  [[nodiscard]] Digest Mark() const;
  friend bool operator==(const DiskOwner&, const DiskOwner&) = default;
};

// A preamble and the records that name the owner.
Bytes FileStart(const FileKind& kind, const DiskOwner& owner);

// Refuses the disk of another run, origin, region, stripe or number of stripes.
Status CheckPlace(const Path& folder, const DiskOwner& found, const DiskOwner& wanted);

}  // namespace headwater
