// Finds out whether a machine's disk has a part of a run, for the roll call of a first start.
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "hub/copies/loan.h"
#include "proto/status.pb.h"
#include "store/machine_disk.h"

namespace headwater {

// It looks until it finds one, on a thread of its own, since the disk may hang.
class RunFinder {
 public:
  explicit RunFinder(const Path& data_dir)
      : thread_(std::bind_front(&RunFinder::Search, this), data_dir) {}

  void Describe(proto::MachineFiles& files) const {
    if (const Found found = found_; found != Found::kUnknown)
      files.set_holds_run(found == Found::kRun);
  }

 private:
  enum class Found { kUnknown, kNothing, kRun };
  static constexpr Duration kLookEvery = std::chrono::milliseconds(200);

  void Search(const std::stop_token& stop, const Path& data_dir) {
    bool warned = false;
    do {
      const Result<bool> holds = HoldsRun(data_dir);
      if (!holds.ok() && !std::exchange(warned, true)) spdlog::warn("{}", holds.error().message);
      found_ = !holds.ok() ? Found::kUnknown : *holds ? Found::kRun : Found::kNothing;
    } while (found_ != Found::kRun && Rest(stop, kLookEvery));
  }

  std::atomic<Found> found_ = Found::kUnknown;
  std::jthread thread_;
};

}  // namespace headwater
