// One hub's mesh under a made-up load. run.py starts one in each region of the emulator.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "mesh/mesh.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr RegionId kLeader = 0;
constexpr std::uint64_t kShardsEach = 32;
constexpr std::uint64_t kCentralShards = 256;
constexpr Duration kTick = 100ms;
constexpr int kTicksPerRefill = 5;
constexpr int kTicksPerMessage = 2;

struct Options {
  std::string authority;
  RegionId self = 0;
  std::uint32_t stripe = 0;
  std::uint32_t stripes = 1;
  std::vector<std::string> addresses;
  double budget_mbit_s = 7.7;
  std::string pattern = "flood";
  std::size_t parcel_bytes = 20'000;
  bool slices_first = false;
  double start_s = 0;
};

double Now() { return ToSeconds(Clock::now().time_since_epoch()); }

class Node {
 public:
  Node(Options options, const TlsContext& tls)
      : options_(std::move(options)),
        regions_(options_.addresses.size()),
        body_(MakeBlob(Bytes(options_.parcel_bytes, std::byte{1}))),
        received_bytes_(regions_) {
    ClusterConfig config{.run = "bench", .stripes = options_.stripes};
    for (RegionId region = 0; region < regions_; ++region) {
      config.regions.push_back(
          {.name = std::to_string(region),
           .machines = std::vector<MachineConfig>(options_.stripes, {options_.addresses[region]}),
           .budget_mbit_s = options_.budget_mbit_s});
    }
    const std::scoped_lock lock(mutex_);
    mesh_ = *Mesh::Start(
        config, options_.self, tls,
        {std::bind_front(&Node::OnMessage, this), std::bind_front(&Node::OnParcel, this)},
        {options_.stripe, options_.stripe});
  }

  [[noreturn]] void Run() {
    std::this_thread::sleep_until(Instant(FromSeconds(options_.start_s)));
    for (std::uint64_t tick = 0;; ++tick) {
      std::cout << Tick(tick) << std::endl;
      std::this_thread::sleep_for(kTick);
    }
  }

 private:
  Json Tick(std::uint64_t tick) {
    const std::scoped_lock lock(mutex_);
    if (options_.pattern == "versions") {
      if (tick == 0) Begin(1);
    } else if (options_.pattern == "central") {
      if (tick == 0 && options_.self != kLeader) {
        for (const std::uint64_t version : {1, 2}) Upload(version);
      }
    } else if (options_.pattern != "messages" && tick % kTicksPerRefill == 0) {
      Refill(tick);
    }
    if (options_.stripe == 0 && options_.pattern != "central" && tick % kTicksPerMessage == 0) {
      for (const RegionId peer : Peers()) {
        if (peer == kLeader || options_.self == kLeader) Tell(peer, "timed", Now());
      }
    }
    return Json{{"t", Now()},
                {"received", received_bytes_},
                {"link", mesh_->link().bytes_per_s},
                {"messages", std::exchange(messages_, Json::array())},
                {"versions", std::exchange(versions_, Json::array())},
                {"cpu_s", static_cast<double>(std::clock()) / CLOCKS_PER_SEC}};
  }

  [[nodiscard]] std::vector<RegionId> Peers() const {
    std::vector<RegionId> peers;
    for (RegionId step = 1; step < regions_; ++step) {
      peers.push_back((options_.self + step) % regions_);
    }
    return peers;
  }

  // Keeps more queued for each receiver than it can be sent before the next refill.
  void Refill(std::uint64_t tick) {
    mesh_->Cancel(0);
    const double share = options_.pattern == "flood" ? 3.0 / static_cast<double>(regions_) : 1;
    const auto parcels =
        static_cast<std::uint64_t>(share * options_.budget_mbit_s * 1e6 / 8) / body_->size();
    for (std::uint64_t order = 0; order <= parcels; ++order) {
      for (const RegionId peer : Peers()) {
        if (options_.pattern == "gather" && peer != kLeader) continue;
        if (options_.pattern == "lone" && (peer != kLeader || options_.self != 1)) continue;
        mesh_->Send(peer, Parcel{fmt::format("{} {}", tick, order), body_, Lane::kLive,
                                 (tick << 32) + order});
      }
    }
  }

  // A version: 32 pieces to each peer, and a slice to each once that piece has come from all.
  void Begin(std::uint64_t version) {
    began_s_ = Now();
    for (std::uint64_t shard = 0; shard < kShardsEach; ++shard) {
      Scatter(fmt::format("piece {} {}", version, shard), shard);
    }
  }

  void Scatter(const std::string& header, std::uint64_t order) {
    for (const RegionId peer : Peers())
      mesh_->Send(peer, Parcel{header, body_, Lane::kLive, order});
  }

  void OnParcel(RegionId from, const std::string& header, const Blob& body) {
    const std::scoped_lock lock(mutex_);
    received_bytes_[from] += body->size();
    if (options_.pattern == "central") return OnCentralParcel(header);
    if (options_.pattern != "versions" || ++counts_[header] < regions_ - 1) return;
    std::string kind;
    std::uint64_t version = 0;
    std::uint64_t shard = 0;
    std::istringstream(header) >> kind >> version >> shard;
    if (kind == "piece") {
      Scatter(fmt::format("slice {} {}", version, shard),
              options_.slices_first ? shard : kShardsEach + shard);
    } else if (++counts_[fmt::format("slices {}", version)] == kShardsEach) {
      versions_.push_back({version, began_s_, Now()});
      options_.self == kLeader ? OnDone(version) : Tell(kLeader, "done", version);
    }
  }

  // One central tier at its best: no replicas, no arithmetic, and a delta always waiting.
  void Upload(std::uint64_t version) {
    for (std::uint64_t shard = 0; shard < kCentralShards; ++shard) {
      mesh_->Send(kLeader, Parcel{fmt::format("{} {}", version, shard), body_, Lane::kLive,
                                  version * kCentralShards + shard});
    }
  }

  void OnCentralParcel(const std::string& header) {
    const std::uint64_t version = std::stoull(header);
    if (options_.self == kLeader) {
      if (++counts_[header] == regions_ - 1) Scatter(header, version);
    } else if (++counts_[std::to_string(version)] == kCentralShards) {
      versions_.push_back({version, Now(), Now()});
      Upload(version + 2);
    }
  }

  void OnDone(std::uint64_t version) {
    if (++counts_[fmt::format("done {}", version)] < regions_) return;
    for (const RegionId peer : Peers()) Tell(peer, "begin", version + 1);
    Begin(version + 1);
  }

  void Tell(RegionId peer, const std::string& kind, const Json& value) {
    mesh_->Send(peer, Json::array({kind, value}).dump());
  }

  void OnMessage(RegionId from, const std::string& text) {
    const std::scoped_lock lock(mutex_);
    const Json message = Json::parse(text);
    if (message[0] == "timed") messages_.push_back({from.value(), message[1], Now()});
    if (message[0] == "done") OnDone(message[1]);
    if (message[0] == "begin") Begin(message[1]);
  }

  Options options_;
  std::size_t regions_;
  Blob body_;
  std::mutex mutex_;
  std::vector<std::uint64_t> received_bytes_;
  std::map<std::string, std::size_t> counts_;
  Json messages_ = Json::array();
  Json versions_ = Json::array();
  double began_s_ = 0;
  std::unique_ptr<Mesh> mesh_;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("One hub's mesh under a made-up load. Without --addresses, writes the authority.");
  app.add_option("--authority", options.authority)->required();
  app.add_option("--self", options.self);
  app.add_option("--stripe", options.stripe);
  app.add_option("--stripes", options.stripes);
  app.add_option("--addresses", options.addresses);
  app.add_option("--budget-mbit-s", options.budget_mbit_s);
  app.add_option("--pattern", options.pattern)
      ->check(CLI::IsMember({"central", "flood", "gather", "lone", "messages", "versions"}));
  app.add_option("--parcel-bytes", options.parcel_bytes)->check(CLI::PositiveNumber);
  app.add_flag("--slices-first", options.slices_first, "Send ready slices ahead of later pieces");
  app.add_option("--start-s", options.start_s, "When to begin, on the monotonic clock");
  CLI11_PARSE(app, argc, argv);
  if (options.addresses.empty()) {
    std::ofstream(options.authority) << *MakeAuthority("bench");
    return 0;
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt(std::to_string(options.self)));
  spdlog::set_level(spdlog::level::warn);
  std::ostringstream authority;
  authority << std::ifstream(options.authority).rdbuf();
  const Identity identity{"bench", Role::kHub, std::to_string(options.self)};
  Node(options, *TlsContext::FromPem(*IssueCredential(authority.str(), identity))).Run();
}

}  // namespace
}  // namespace headwater

int main(int argc, char** argv) try {
  return headwater::Main(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
