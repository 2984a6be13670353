#include "cli/serving/farewell.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "net/channel.h"

namespace headwater {
namespace {

// A site dials again within 3 s, also if its last call got no answer.
constexpr auto kFarewell = std::chrono::seconds(8);

}  // namespace

void BidFarewell(const TlsContext& tls, const std::string& address, const Signals& stop) {
  tls.RemoveRegion(tls.identity().region);
  asio::io_context io(1);
  const auto listener =
      Listener::Open(io, tls, address, [](const auto& channel) { channel->Close(); });
  if (!listener.ok()) {
    spdlog::warn("its sites can't be told of the removal: {}", listener.error().message);
    return;
  }
  spdlog::info("telling the region's sites that it was removed");
  const std::jthread answering([&io] { io.run(); });
  std::ignore = stop.Wait(kFarewell);
  io.stop();
}

}  // namespace headwater
