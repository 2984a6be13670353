// The cluster file, validated. docs/reference.md describes its keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "config/voters.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

inline constexpr std::uint32_t kMaxRegions = 64;  // Removed ones count.
inline constexpr std::uint32_t kMaxStripes = 64;
inline constexpr std::uint32_t kMaxSpares = 64;
inline constexpr std::uint32_t kMaxHistory = 100;
inline constexpr std::size_t kMaxClusterFileBytes = std::size_t{1} << 20;

// Each address is "host:port".
struct MachineConfig {
  std::string hub_address;      // Other hubs dial it.
  std::string site_address;     // This region's sites and readers dial it.
  std::string peer_address;     // The region's other machines dial it. A lone one may have none.
  std::string metrics_address;  // Empty for a free port on loopback.

  // Where the machine itself listens, if that isn't the address that the others dial, as behind
  // NAT.
  std::optional<std::string> hub_listen;
  std::optional<std::string> site_listen;
  std::optional<std::string> peer_listen;

  bool operator==(const MachineConfig&) const = default;
};

// The most tokens a second that count, by the site's name.
using SiteCaps = std::map<std::string, double>;

inline bool ValidCap(double tokens_s) { return tokens_s >= 0.001 && tokens_s <= 1e15; }
inline constexpr std::string_view kCapRule = "a number of tokens a second from 0.001 to 1e15";

struct RegionConfig {
  std::string name;
  // Machine m < K begins as stripe m and the rest as spares, but any may come to hold any stripe.
  std::vector<MachineConfig> machines;
  bool replica = true;       // Whether it votes when the run begins.
  bool removed = false;      // Has left the run, and keeps its place.
  double budget_mbit_s = 0;  // Wire bytes that the hub may put on its WAN link, each way.
  SiteCaps caps;
};

// The machine that holds a stripe when a run begins.
inline MachineId HomeOf(StripeId stripe) { return stripe.value(); }

// The order in which to look for a stripe among a region's machines: its home, the spares, the
// rest.
std::vector<MachineId> SearchOrder(std::uint32_t stripe, std::uint32_t stripes,
                                   std::size_t machines);

inline bool ValidWanBits(double bits) {
  return (bits >= 0.25 && bits <= 4) || bits == 8 || bits == 32;
}

inline bool ValidLanBits(std::int64_t bits) {
  return bits == 4 || bits == 5 || bits == 8 || bits == 32;
}

inline bool ValidModelBits(std::int64_t bits) { return bits == 2 || ValidLanBits(bits); }

enum class BeatKind { kAdaptive, kFastest, kFixed };

struct ClusterConfig {
  std::string run;  // Names the run, in its credentials and on its disks.
  // Random, for a run that may share its name and authority with another. Otherwise empty.
  std::string id;
  // What had been revoked when this run took over its credentials, as in net/revocations.h.
  std::string revoked;
  std::vector<RegionConfig> regions;
  // The digest of the file that version 0 must be. Empty if a site gives version 0.
  std::string first_weights;
  // The digest of the backup that version 0 must be. `first_weights` then gives only frozen
  // tensors.
  std::string backup;

  std::uint64_t max_staleness = 4;             // S.
  Duration silence = std::chrono::seconds(5);  // T.

  // Bits a value. 32 is lossless. Empty lets the leader choose by the links.
  std::optional<double> wan_bits;
  int lan_bits = 5;    // Of sites' updates.
  int model_bits = 4;  // Of the differences that sites get back.

  BeatKind beat = BeatKind::kAdaptive;
  Duration beat_period{};  // For kFixed.
  std::uint32_t round_steps = 2;
  bool quick_rounds =
      true;  // Of one step, while a region has time for them. Off with `round_steps`.

  // Empty follows the number of steps in a version.
  std::optional<float> outer_rate;      // eta.
  std::optional<float> outer_momentum;  // mu.
  float own_share = 0.7F;               // beta.
  // Outer constants of the user's own apply to the plain mean of the updates.
  [[nodiscard]] bool whitens() const { return !outer_rate && !outer_momentum; }

  std::uint64_t checkpoint_every = 32;  // In versions.
  std::uint32_t history = 10;           // How many older versions are kept, pins apart.
  std::optional<std::uint64_t>
      keep_every_tokens;      // The version that passes each multiple is pinned.
  std::uint32_t stripes = 1;  // K.
  // How long a stripe may have no live machine before a spare takes it.
  Duration takeover = std::chrono::seconds(2);

  std::string text;  // Of the file.

  // Tells apart the runs that have one authority and an unnamed start. Empty in the first of them.
  [[nodiscard]] std::string branch() const { return backup + id; }

  [[nodiscard]] std::vector<RegionId> replicas() const {
    std::vector<RegionId> out;
    for (RegionId region = 0; region < regions.size(); ++region) {
      if (regions[region].replica) out.push_back(region);
    }
    return out;
  }

  // Not from the file: the newest set that a hub knows of, once the ledger has changed the voters.
  Voters later_voters;
  [[nodiscard]] Voters voters() const {
    return later_voters.changes > 0 ? later_voters : Voters::Of(replicas());
  }
};

// Names of runs, regions and sites go into file names and certificates.
inline constexpr std::string_view kNameRule =
    "1 to 63 letters, digits, '.', '_' and '-' that starts with a letter or a digit";
bool IsName(const std::string& text);

// An error names the file, the line, the key and the fix.
Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& file);
Result<std::string> ReadClusterText(const std::filesystem::path& file);
Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::string& file);

}  // namespace headwater
