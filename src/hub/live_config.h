// The cluster file as it is in force in this process.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "config/config.h"

namespace headwater {

// It reads the file again on a thread of its own, and takes what ChangeConfig allows. Every method
// may be called from any thread.
class LiveConfig {
 public:
  LiveConfig(const ClusterConfig& config, RegionId self, std::filesystem::path file);

  // A change gives another pointer. Only `regions` and `later_voters` ever differ.
  [[nodiscard]] std::shared_ptr<const ClusterConfig> get() const;
  // What the file has that is not in force, and why. Empty if nothing.
  [[nodiscard]] std::string refused() const;
  // Ignores a set that is no newer than the one that it has.
  void Hear(const Voters& voters);

 private:
  void Watch(const std::stop_token& stop);
  void Take(const Result<std::string>& text);

  RegionId self_;
  std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterConfig> config_;
  std::string refused_;
  std::jthread thread_;
};

}  // namespace headwater
