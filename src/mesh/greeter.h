// Turns dialled and accepted channels into checked connections to known hubs.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "config/config.h"
#include "mesh/item.h"
#include "mesh/mesh.h"
#include "mesh/twins.h"
#include "net/channel.h"

namespace headwater {

struct Greeted {
  RegionId peer = 0;
  std::shared_ptr<Channel> channel;
  wire::Hello hello;  // The peer's.
};

// A listener says hello first. A dialer says hello only on the channels that it keeps, so it may
// try several at once. Refusals are logged, each cause once in a while.
class Greeter {
 public:
  Greeter(const ClusterConfig& config, RegionId self, MeshPlace place, TlsContext tls);

  void Reconfigure(const ClusterConfig& config);
  // Refuses a removed region from now on.
  void Dismiss(RegionId peer) { dismissed_.insert(peer); }
  [[nodiscard]] bool dismissed(RegionId peer) const { return dismissed_.contains(peer); }

  // The caller must send HelloFrame first on the channel. `gate` is as in DialAsHub. Fails
  // with kNotFound if the machine holds another stripe, or stands aside.
  asio::awaitable<Result<Greeted>> Dial(RegionId peer, MachineId machine, const Gate* gate,
                                        Packets packets = Packets::kLargest);
  // `brief` adds to the hello what the dialer is to know of its own region.
  using Brief = std::function<void(RegionId peer, wire::Hello& hello)>;
  asio::awaitable<Result<Greeted>> Accept(std::shared_ptr<Channel> channel, Brief brief);

  void SetRank(std::uint64_t rank) { rank_ = rank; }
  [[nodiscard]] std::uint64_t rank() const { return rank_; }
  [[nodiscard]] wire::Frame HelloFrame(std::uint32_t session) const;
  void Describe(MeshReport& report) const;

 private:
  struct Refusal {
    Instant logged_at;
    Instant last_at;
  };

  asio::awaitable<Result<Greeted>> Hear(RegionId peer, std::shared_ptr<Channel> channel);
  Error Refuse(const std::string& peer, const std::string& cause);

  ClusterConfig config_;
  RegionId self_;
  MeshPlace place_;
  TlsContext tls_;
  std::uint64_t boot_;
  std::uint64_t rank_ = 0;
  std::set<RegionId> dismissed_;
  Twins twins_;
  std::set<RegionId> called_twin_by_;
  std::map<std::pair<std::string, std::string>, Refusal> recent_;  // By peer and cause.
  std::uint64_t refusals_ = 0;
};

}  // namespace headwater
