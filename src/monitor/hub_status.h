// What one process of a hub knows of itself.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/limits.h"
#include "headwater/types.h"
#include "mesh/mesh_report.h"
#include "net/tls.h"
#include "proto/status.pb.h"
#include "region/site_service.h"

namespace headwater {

struct MachineStatus {
  std::optional<std::uint32_t> stripe;  // Empty for a spare.
  bool up = false;                      // Whether this process hears it.
  bool cut_off = false;                 // Its stripe has no link to any other region.
  proto::MachineFiles files{};          // Empty for this machine itself, and until it is heard.
};

// On all of a hub's disks, since its head started.
struct DiskDamage {
  std::uint64_t found = 0;
  std::string newest;
  std::string unrepaired;  // Empty if nothing waits for a good copy.
};

struct HubStatus {
  RegionId self = 0;
  bool recovered = false;
  bool voting = false;
  std::optional<RegionId> leader;
  std::uint64_t ledger_size = 0;
  std::optional<std::uint64_t> chosen_version;
  std::optional<std::uint64_t> leaders_version;  // As in Head. Its ledger may be far behind it.
  std::optional<Version> applied;
  double version_age_s = 0;
  std::uint64_t version_time_s = 0;  // Of `chosen_version`, by its leader's clock. Zero if unknown.
  double link_mbit_s = 0;
  std::string waiting_for;  // Why this hub isn't advancing, in a sentence. Empty if it is.
  RegionStatus region;

  // This process's place in RegionConfig::machines, and all of them in that order. A process that
  // is not the head fills in only these, `self`, `waiting_for` and its own link's figures.
  std::uint32_t machine = 0;
  std::vector<MachineStatus> machines{{.stripe = 0, .up = true}};

  bool stalled = false;  // Its disk or its machine holds it up, and the rest is from before that.
  bool drained = false;  // Or draining.
  bool frozen = false;
  bool at_rest = false;  // As Head::rests_drained.
  bool stopping = false;
  bool restocking = false;  // It holds a stripe, and its hub isn't stocked, as in Head.
  // How far its model has come, also while it may not show it yet.
  std::optional<std::uint64_t> rebuilt_version;
  std::optional<double> fetched_share;  // Of the payloads that it is fetching now.
  Progress progress;                    // At `chosen_version`.
  std::optional<CredentialHealth> credentials;
  MeshReport mesh;             // Of this process's stripe.
  std::string refused_change;  // What its cluster file has that is not in force, and why.
  std::vector<std::string> host_troubles;  // What its machine denies this process.
  std::string lacking;                     // As HistoryDesk::Lacking.
  DiskDamage damage;
  Divergence divergence;
  proto::RunHealth health;
  proto::Holdings holdings;
  std::set<RegionId> regions_in_ledger;  // Those that have had an incarnation.

  [[nodiscard]] bool head() const { return machines.at(machine).stripe == 0; }
};

}  // namespace headwater
