// The store, links, job queues and log that a simulated hub's process is given.
#pragma once

#include <spdlog/logger.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "global/stripe/jobs.h"
#include "mesh/turns.h"
#include "mesh/wan.h"
#include "sim/world.h"

namespace headwater::sim {

// A process that can be reached over a SimWan.
class WanProcess : public Process {
 public:
  virtual void OnMessage(StripeId stripe, RegionId from, const std::string& message) = 0;
  virtual void OnParcel(StripeId stripe, RegionId from, const Parcel& parcel) = 0;
  virtual void Settle(StripeId stripe) = 0;
};

// One stripe of one host.
struct Place {
  using Action = std::function<void(WanProcess&)>;

  World& world;
  HostId host = 0;
  StripeId stripe = 0;
  // If set, its events are dropped once this is true.
  std::shared_ptr<bool> ended;

  [[nodiscard]] RegionId region() const { return world.RegionOf(host); }
  [[nodiscard]] bool gone() const { return world.machine(host).stripe_gone.at(stripe); }
  [[nodiscard]] bool paused() const;
  // Of a job, or of a message inside the region.
  [[nodiscard]] Duration WorkTime() const;
  // Runs `action` now, or when the stripe's pause ends.
  void Run(Process& process, const Action& action) const;
  void After(Duration delay, Action action) const;
  // To the same stripe of another region.
  void Transmit(RegionId to, Action arrival) const;
};

class SimStore : public PayloadStore {
 public:
  explicit SimStore(const Place& place) : place_(place) {}

  std::vector<StoredPayload> List() override;
  Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) override;
  Result<SealedPayload> Seal(const Digest& name) override;
  Result<Bytes> Get(const Digest& name, std::uint32_t shard) override;
  void Remove(const Digest& name) override;
  Result<Scrubbed> Scrub(const Digest& name, std::uint64_t from) override;
  std::optional<StoredPayload> Recheck(const Digest& name) override;
  void SetAside(const Digest& name) override { Remove(name); }
  void ClearAside() override {}

 private:
  Disk::Payloads& payloads() {
    return place_.world.machine(place_.host).disk.stripes.at(place_.stripe);
  }
  bool WriteFails();

  Place place_;
};

// It promises less than Wan does: it has no relay, and may lose or double anything at any time.
class SimWan : public Wan {
 public:
  explicit SimWan(const Place& place) : place_(place) {}

  void Send(RegionId to, std::string message) override;
  void Send(RegionId to, Parcel parcel) override;
  void Cancel(std::uint64_t group) override;
  void Reorder(std::uint64_t group, std::uint64_t order) override;
  void SetShare(double share) override;
  [[nodiscard]] LinkState link() const override;

 private:
  void SendNext();
  [[nodiscard]] double RateOf(RegionId region) const;

  Place place_;
  std::deque<std::pair<RegionId, Parcel>> queue_;
  Turns turns_;
  bool sending_ = false;
};

// Runs each job, and later its `done`, as a step of its own.
class SimJobs : public Jobs {
 public:
  explicit SimJobs(const Place& place) : place_(place) {}

  void Post(Queue queue, std::function<void()> job, std::function<void()> done) override;

 private:
  struct Line {
    std::deque<std::function<void()>> jobs;
    std::deque<std::function<void()>> dones;
  };

  void RunOnBadMemory(const std::function<void()>& job) const;

  Place place_;
  std::array<Line, kQueues> lines_;
};

// Writes to the world's trace.
spdlog::logger MakeLog(World& world, HostId host);

}  // namespace headwater::sim
