// The store, links, workers and log that a simulated hub's process is given.
#pragma once

#include <spdlog/logger.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "net/wan.h"
#include "sim/world.h"
#include "stripe/workers.h"

namespace headwater::sim {

// A process that can be reached over a SimWan.
class WanProcess : public Process {
 public:
  virtual void OnMessage(RegionId from, const std::string& message) = 0;
  virtual void OnParcel(RegionId from, const Parcel& parcel) = 0;
  // A worker's `done` has run.
  virtual void OnDone() = 0;
};

class SimStore : public PayloadStore {
 public:
  SimStore(World& world, RegionId region) : world_(world), region_(region) {}

  std::vector<StoredPayload> List() override;
  Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) override;
  Result<SealedPayload> Seal(const Digest& name) override;
  Result<Bytes> Get(const Digest& name, std::uint32_t shard) override;
  void Remove(const Digest& name) override;

 private:
  std::map<Digest, Disk::Payload>& payloads() { return world_.machine(region_).disk.payloads; }
  bool WriteFails();

  World& world_;
  RegionId region_;
};

// It promises less than Wan does: it has no relay, and may lose or double anything at any time.
class SimWan : public Wan {
 public:
  SimWan(World& world, RegionId region, double bytes_per_s)
      : world_(world), region_(region), bytes_per_s_(bytes_per_s) {}

  void Send(RegionId to, std::string message) override;
  void Send(RegionId to, Parcel parcel) override;
  void Cancel(std::uint64_t group) override;
  [[nodiscard]] LinkState link() const override;

 private:
  void SendNext();

  World& world_;
  RegionId region_;
  double bytes_per_s_;
  std::deque<std::pair<RegionId, Parcel>> queue_;
  bool sending_ = false;
};

// Runs each job, and later its `done`, as a step of its own.
class SimWorkers : public Workers {
 public:
  SimWorkers(World& world, RegionId region) : world_(world), region_(region) {}

  void Post(Queue queue, std::function<void()> job, std::function<void()> done) override;

 private:
  struct Line {
    std::deque<std::function<void()>> jobs;
    std::deque<std::function<void()>> dones;
  };

  World& world_;
  RegionId region_;
  std::array<Line, kQueues> lines_;
};

// Writes to the world's trace.
spdlog::logger MakeLog(World& world, RegionId region);

}  // namespace headwater::sim
