// Keeps a serving machine's credential, its revocations and the removed regions current.
#pragma once

#include <atomic>
#include <map>
#include <random>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "hub/live_config.h"
#include "net/channel.h"
#include "store/file_system.h"

namespace headwater {

// On a thread of its own it reads changed files, swaps revocations with the run's other machines,
// and warns of credentials that will expire.
class CredentialKeeper {
 public:
  // The revocations in `data_dir` are in force when this returns.
  CredentialKeeper(TlsContext tls, std::shared_ptr<const LiveConfig> live, RegionId region,
                   MachineId machine, Path data_dir);
  ~CredentialKeeper();

  // Call once the data folder is known to be this machine's. Nothing is written before.
  void Start();
  // The ledger has books of these, so their names are no slip.
  void OnRegions(std::set<RegionId> in_ledger);
  [[nodiscard]] bool awaits_regions() const { return awaits_regions_; }

 private:
  asio::awaitable<void> Watch();
  // Those that have a machine to ask, in the order for that.
  [[nodiscard]] std::vector<RegionId> Regions(bool heard) const;
  [[nodiscard]] bool HeardAllOthers() const;
  // Whether it has swapped lists with one of that region's machines.
  asio::awaitable<bool> Ask(RegionId region);
  asio::awaitable<void> AskUnheard();
  asio::awaitable<void> Spread();
  void Trust();
  void Look();
  void Keep();
  // Logs each text at most once a day.
  void Warn(const std::string& text);

  TlsContext tls_;
  std::shared_ptr<const LiveConfig> live_;
  RegionId region_;
  MachineId machine_;
  Path data_dir_;
  std::string damage_;  // If the list wasn't sound at the start.
  bool is_new_ = false;
  std::set<RegionId> heard_;  // They have answered since it may last have been away.
  std::shared_ptr<const ClusterConfig> noted_;
  std::set<RegionId> in_ledger_;
  std::atomic<bool> awaits_regions_ = false;
  CredentialHealth last_;
  std::map<std::string, Instant> warned_;
  asio::io_context io_{1};
  std::jthread thread_;
};

}  // namespace headwater
