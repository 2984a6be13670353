#include "sim/ports.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <algorithm>

#include "base/digest.h"
#include "proto/global.pb.h"

namespace headwater::sim {
namespace {

// Far more than any working hub queues.
constexpr std::size_t kMostQueuedParcels = 2000;

class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  TraceSink(World& world, RegionId region) : world_(world), region_(region) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    world_.Trace(region_, "log: " + std::string(message.payload.begin(), message.payload.end()));
  }
  void flush_() override {}

  World& world_;
  RegionId region_;
};

template <typename Message>
void TraceSend(const World& world, RegionId from, RegionId to, const std::string& bytes) {
  if (!world.tracing()) return;
  Message message;
  message.ParseFromString(bytes);
  world.Trace(from, "-> " + std::to_string(to) + " " + message.ShortDebugString());
}

}  // namespace

std::vector<StoredPayload> SimStore::List() {
  std::vector<StoredPayload> found;
  for (auto& [name, payload] : payloads()) {
    std::vector<bool> present;
    for (Disk::Shard& shard : payload.shards) {
      if (shard.flipped) {
        shard = {};
        payload.sealed.reset();
      }
      present.push_back(shard.bytes != nullptr);
    }
    found.push_back({payload.id, std::move(present), payload.sealed});
  }
  return found;
}

bool SimStore::WriteFails() {
  world_.Effect(region_);
  return world_.random().Chance(world_.weather().store_errors);
}

Status SimStore::Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) {
  if (WriteFails()) return Error{ErrorCode::kIo, "the disk is full"};
  const auto [found, added] = payloads().try_emplace(id.name);
  Disk::Payload& payload = found->second;
  if (added) payload = {id, std::vector<Disk::Shard>(id.shards)};
  Blob& stored = payload.shards.at(shard).bytes;
  if (!stored) stored = MakeBlob(CopyBytes(bytes));
  return {};
}

Result<SealedPayload> SimStore::Seal(const Digest& name) {
  const auto found = payloads().find(name);
  if (found == payloads().end()) return Error{ErrorCode::kNotFound, "no such payload"};
  if (WriteFails()) return Error{ErrorCode::kIo, "fsync failed"};
  std::vector<Digest> parts;
  std::uint64_t bytes = 0;
  for (const Disk::Shard& shard : found->second.shards) {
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
  if (stored.flipped) return Error{ErrorCode::kCorrupt, "a bit has flipped"};
  return *stored.bytes;
}

void SimStore::Remove(const Digest& name) {
  world_.Effect(region_);
  payloads().erase(name);
}

void SimWan::Send(RegionId to, std::string message) {
  World::Require(to != region_ && to < world_.regions(), "a message has an impossible address");
  TraceSend<proto::HubMessage>(world_, region_, to, message);
  world_.Transmit(region_, to, [from = region_, message = std::move(message)](Process& process) {
    static_cast<WanProcess&>(process).OnMessage(from, message);
  });
}

void SimWan::Send(RegionId to, Parcel parcel) {
  World::Require(to != region_ && to < world_.regions(), "a parcel has an impossible address");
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
  const bool catch_up_turn = world_.random().Chance(0.2);
  const auto next = std::ranges::min_element(queue_, {}, [&](const auto& queued) {
    return std::pair((queued.second.lane == Lane::kCatchUp) != catch_up_turn, queued.second.order);
  });
  const RegionId to = next->first;
  const Parcel parcel = std::move(next->second);
  queue_.erase(next);
  TraceSend<proto::ParcelHeader>(world_, region_, to, parcel.header);
  const auto bytes = static_cast<double>(parcel.header.size() + parcel.body->size());
  world_.AfterOn(region_, FromSeconds(bytes / bytes_per_s_), [this, to, parcel](Process&) {
    world_.Transmit(region_, to, [from = region_, parcel](Process& process) {
      static_cast<WanProcess&>(process).OnParcel(from, parcel);
    });
    SendNext();
  });
}

void SimWan::Cancel(std::uint64_t group) {
  std::erase_if(queue_, [group](const auto& queued) { return queued.second.group == group; });
}

LinkState SimWan::link() const {
  LinkState state{.bytes_per_s = bytes_per_s_};
  for (const auto& [to, parcel] : queue_) {
    if (parcel.lane == Lane::kLive) state.live_backlog_bytes += parcel.body->size();
  }
  return state;
}

void SimWorkers::Post(Queue queue, std::function<void()> job, std::function<void()> done) {
  Line& line = lines_.at(static_cast<std::size_t>(queue));
  line.jobs.push_back(std::move(job));
  line.dones.push_back(std::move(done));
  const auto run_first = [](std::deque<std::function<void()>>& waiting) {
    const std::function<void()> first = std::move(waiting.front());
    waiting.pop_front();
    first();
  };
  const auto delay = [this] {
    Random& random = world_.random();
    return random.Seconds(0, random.Chance(world_.weather().lateness) ? 1 : 0.01);
  };
  world_.AfterOn(region_, delay(), [this, &line, run_first, delay](Process&) {
    run_first(line.jobs);
    world_.AfterOn(region_, delay(), [&line, run_first](Process& process) {
      run_first(line.dones);
      static_cast<WanProcess&>(process).OnDone();
    });
  });
}

spdlog::logger MakeLog(World& world, RegionId region) {
  spdlog::logger log("hub", std::make_shared<TraceSink>(world, region));
  log.set_level(world.tracing() ? spdlog::level::debug : spdlog::level::off);
  return log;
}

}  // namespace headwater::sim
