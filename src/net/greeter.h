// Turns dialled and accepted channels into checked connections to known hubs.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/config.h"
#include "net/channel.h"
#include "net/item.h"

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
  Greeter(ClusterConfig config, RegionId self, TlsContext tls);

  // The caller must send HelloFrame first on the channel. `proceed` is as in Channel::Dial.
  asio::awaitable<Result<Greeted>> Dial(RegionId peer, const std::function<bool()>* proceed);
  asio::awaitable<Result<Greeted>> Accept(std::shared_ptr<Channel> channel);

  [[nodiscard]] wire::Frame HelloFrame(std::uint32_t session) const;

 private:
  asio::awaitable<Result<Greeted>> Hear(RegionId peer, std::shared_ptr<Channel> channel);
  [[nodiscard]] std::string Conflict(const wire::Hello& theirs) const;
  Error Refuse(const std::string& cause);

  ClusterConfig config_;
  RegionId self_;
  TlsContext tls_;
  wire::Hello hello_;
  std::map<std::string, Instant> logged_;
};

}  // namespace headwater
