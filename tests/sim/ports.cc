#include "sim/ports.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <algorithm>
#include <tuple>

#include "base/digest.h"
#include "proto/global.pb.h"
#include "sim/bad_memory.h"

namespace headwater::sim {
namespace {

// Far more than any working hub queues.
constexpr std::size_t kMostQueuedParcels = 2000;
// As with the mesh's credit, a sender passes over a peer that has this much on its way in.
constexpr Duration kMostOnItsWay = std::chrono::milliseconds(100);

class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  TraceSink(World& world, HostId host) : world_(world), host_(host) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    world_.Trace(host_, "log: " + std::string(message.payload.begin(), message.payload.end()));
  }
  void flush_() override {}

  World& world_;
  HostId host_;
};

template <typename Message>
void TraceSend(const World& world, HostId from, RegionId to, const std::string& bytes) {
  if (!world.tracing()) return;
  Message message;
  message.ParseFromString(bytes);
  world.Trace(from, "-> " + std::to_string(to) + " " + message.ShortDebugString());
}

}  // namespace

bool Place::paused() const {
  return gone() || world.now() < world.machine(host).stripe_paused_until.at(stripe);
}

Duration Place::WorkTime() const {
  Random& random = world.random();
  return random.Seconds(0, random.Chance(world.weather().lateness) ? 1 : 0.01);
}

void Place::Run(Process& process, const Action& action) const {
  if (gone() || (ended && *ended)) return;
  if (!paused()) return action(static_cast<WanProcess&>(process));
  After(world.machine(host).stripe_paused_until.at(stripe) - world.now(), action);
}

void Place::After(Duration delay, Action action) const {
  world.AfterOn(host, delay, [place = *this, action = std::move(action)](Process& process) {
    place.Run(process, action);
  });
}

void Place::Transmit(RegionId to, Action arrival) const {
  world.Transmit(host, to,
                 [from = *this, arrival = std::move(arrival)](HostId at, Process& process) {
                   Place{from.world, at, from.stripe}.Run(process, arrival);
                 });
}

std::vector<StoredPayload> SimStore::List() {
  std::vector<StoredPayload> found;
  for (auto& [name, payload] : payloads()) found.push_back(payload.Check());
  return found;
}

std::optional<StoredPayload> SimStore::Recheck(const Digest& name) {
  const auto found = payloads().find(name);
  if (found == payloads().end()) return std::nullopt;
  StoredPayload stored = found->second.Check();
  stored.sealed.reset();
  stored.damaged = true;
  return stored;
}

Result<Scrubbed> SimStore::Scrub(const Digest& name, std::uint64_t /*from*/) {
  const auto found = payloads().find(name);
  if (found != payloads().end() &&
      std::ranges::none_of(found->second.shards, &Disk::Shard::flipped)) {
    return Scrubbed();
  }
  return Error{ErrorCode::kCorrupt, "a bit has flipped"};
}

bool SimStore::WriteFails() {
  place_.world.Effect(place_.host);
  return place_.world.random().Chance(place_.world.weather().store_errors);
}

Status SimStore::Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) {
  if (WriteFails()) return Error{ErrorCode::kIo, "the disk is full"};
  BadMemory::Expose(bytes);
  const auto [found, added] = payloads().try_emplace(id.name);
  Disk::Payload& payload = found->second;
  if (added) payload = {id, std::vector<Disk::Shard>(id.shards)};
  Disk::Shard& place = payload.shards.at(shard);
  Blob& stored = place.flipped ? place.repair : place.bytes;
  if (!stored) stored = MakeBlob(CopyBytes(bytes));
  return {};
}

Result<SealedPayload> SimStore::Seal(const Digest& name) {
  const auto found = payloads().find(name);
  if (found == payloads().end()) return Error{ErrorCode::kNotFound, "no such payload"};
  if (WriteFails()) return Error{ErrorCode::kIo, "fsync failed"};
  std::vector<Digest> parts;
  std::uint64_t bytes = 0;
  for (Disk::Shard& shard : found->second.shards) {
    if (shard.flipped && !shard.repair) return Error{ErrorCode::kCorrupt, "a bit has flipped"};
    if (shard.flipped) shard = {.bytes = shard.repair};
    if (!shard.bytes) return Error{ErrorCode::kInvalid, "a shard is missing"};
    parts.push_back(DigestOf(*shard.bytes));
    bytes += shard.bytes->size();
  }
  return found->second.sealed.emplace(SealedPayload{DigestOfParts(parts), bytes});
}

Result<Bytes> SimStore::Get(const Digest& name, std::uint32_t shard) {
  const auto found = payloads().find(name);
  if (found == payloads().end() || !found->second.shards.at(shard).bytes) {
    return Error{ErrorCode::kNotFound, "no such shard"};
  }
  const Disk::Shard& stored = found->second.shards[shard];
  if (stored.repair) return *stored.repair;
  if (stored.flipped) return Error{ErrorCode::kCorrupt, "a bit has flipped"};
  Bytes bytes = *stored.bytes;
  BadMemory::Expose(bytes);
  return bytes;
}

void SimStore::Remove(const Digest& name) {
  place_.world.Effect(place_.host);
  payloads().erase(name);
}

void SimWan::Send(RegionId to, std::string message) {
  World::Require(to != place_.region() && to < place_.world.regions(),
                 "a message has an impossible address");
  TraceSend<proto::HubMessage>(place_.world, place_.host, to, message);
  place_.Transmit(to, [from = place_, message = std::move(message)](WanProcess& process) {
    process.OnMessage(from.stripe, from.region(), message);
  });
}

void SimWan::Send(RegionId to, Parcel parcel) {
  World::Require(to != place_.region() && to < place_.world.regions(),
                 "a parcel has an impossible address");
  World::Require(queue_.size() < kMostQueuedParcels, "a link's queue grows without bound");
  const auto same = [&](const auto& queued) {
    return queued.first == to && queued.second.header == parcel.header;
  };
  if (std::ranges::any_of(queue_, same)) return;
  queue_.emplace_back(to, std::move(parcel));
  if (!sending_) SendNext();
}

void SimWan::SendNext() {
  sending_ = !queue_.empty();
  if (!sending_) return;
  const bool catch_up_turn = place_.world.random().Chance(0.2);
  const Instant now = place_.world.now();
  const auto received_at = [this](RegionId to) -> Instant& {
    return place_.world.region(to).received_at.at(place_.stripe);
  };
  const auto full = [&](RegionId to) { return received_at(to) > now + kMostOnItsWay; };
  const auto next = std::ranges::min_element(queue_, {}, [&](const auto& queued) {
    return std::tuple(full(queued.first), (queued.second.lane == Lane::kCatchUp) != catch_up_turn,
                      turns_.Lead(queued.second.order), queued.second.order);
  });
  const RegionId to = next->first;
  if (full(to)) {
    return place_.After(place_.world.random().Seconds(0.005, 0.02),
                        [this](WanProcess&) { SendNext(); });
  }
  const Parcel parcel = std::move(next->second);
  queue_.erase(next);
  TraceSend<proto::ParcelHeader>(place_.world, place_.host, to, parcel.header);
  const auto bytes = static_cast<double>(parcel.header.size() + parcel.body->size());
  if (parcel.lane == Lane::kCatchUp) turns_.OnSent(parcel.order, static_cast<std::uint64_t>(bytes));
  const Duration sending = FromSeconds(bytes / RateOf(place_.region()));
  received_at(to) = std::max(received_at(to), now) + FromSeconds(bytes / RateOf(to));
  place_.After(std::max(sending, received_at(to) - now), [this, to, parcel](WanProcess&) {
    place_.Transmit(to, [from = place_, parcel](WanProcess& process) {
      process.OnParcel(from.stripe, from.region(), parcel);
    });
  });
  place_.After(sending, [this](WanProcess&) { SendNext(); });
}

double SimWan::RateOf(RegionId region) const {
  const Region& hub = place_.world.region(region);
  return hub.shares.empty() ? hub.bytes_per_s / place_.world.stripes()
                            : hub.bytes_per_s * hub.shares.at(place_.stripe);
}

void SimWan::SetShare(double share) {
  std::vector<double>& shares = place_.world.region(place_.region()).shares;
  if (!shares.empty()) shares.at(place_.stripe) = share;
}

void SimWan::Cancel(std::uint64_t group) {
  std::erase_if(queue_, [group](const auto& queued) { return queued.second.group == group; });
}

void SimWan::Reorder(std::uint64_t group, std::uint64_t order) {
  for (auto& [to, parcel] : queue_) {
    if (parcel.group == group) parcel.order = order;
  }
}

LinkState SimWan::link() const {
  LinkState state{.bytes_per_s = RateOf(place_.region())};
  for (const auto& [to, parcel] : queue_) {
    if (parcel.lane == Lane::kLive) state.live_backlog_bytes += parcel.body->size();
  }
  World& world = place_.world;
  for (RegionId to = 0; to < world.regions(); ++to) {
    const bool cut = world.now() < world.link(place_.host, world.region(to).holder).cut_until;
    if (cut && to != place_.region()) state.no_route |= std::uint64_t{1} << to.value();
  }
  return state;
}

void SimJobs::Post(Queue queue, std::function<void()> job, std::function<void()> done) {
  Line& line = lines_.at(static_cast<std::size_t>(queue));
  line.jobs.push_back(std::move(job));
  line.dones.push_back(std::move(done));
  const auto run_first = [](std::deque<std::function<void()>>& waiting) {
    const std::function<void()> first = std::move(waiting.front());
    waiting.pop_front();
    first();
  };
  Duration wait = place_.WorkTime();
  if (queue == Queue::kModel) wait += place_.world.machine(place_.host).model_job_delay;
  if (queue == Queue::kSteps) wait += place_.world.machine(place_.host).step_job_delay;
  if (queue == Queue::kCombine) wait += place_.world.machine(place_.host).combine_job_delay;
  place_.After(wait, [this, queue, &line, run_first](WanProcess&) {
    // A flip in work that has no digest yet is other work, which all hubs then apply alike.
    const double flips =
        queue == Queue::kCombine || queue == Queue::kSteps ? 0 : place_.world.weather().flips;
    if (flips > 0 && place_.world.random().Chance(flips)) {
      RunOnBadMemory([&] { run_first(line.jobs); });
    } else {
      run_first(line.jobs);
    }
    place_.After(place_.WorkTime(), [this, &line, run_first](WanProcess& process) {
      run_first(line.dones);
      process.Settle(place_.stripe);
    });
  });
}

void SimJobs::RunOnBadMemory(const std::function<void()>& job) const {
  Random& random = place_.world.random();
  std::uint64_t moments_left = 1 + random.Below(random.OneOf<std::uint64_t>({1, 8, 64}));
  const BadMemory memory([&](ByteView bytes) {
    if (--moments_left != 0) return;
    place_.world.Trace(place_.host, "== a bit flips in memory");
    FlipBit(bytes, random.Below(8 * bytes.size()));
  });
  job();
}

spdlog::logger MakeLog(World& world, HostId host) {
  spdlog::logger log("hub", std::make_shared<TraceSink>(world, host));
  log.set_level(world.tracing() ? spdlog::level::debug : spdlog::level::off);
  return log;
}

}  // namespace headwater::sim
