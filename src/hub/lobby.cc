#include "hub/lobby.h"

#include "base/try.h"
#include "proto/site.pb.h"

namespace headwater {
namespace {

constexpr Duration kHelloWithin = std::chrono::seconds(10);

}  // namespace

Lobby::Lobby(const Station& station)
    : stripe_(station.stripe),
      monitor_(station.monitor),
      readers_(this, *this, station.options.config) {}

Result<std::unique_ptr<Lobby>> Lobby::Open(const Station& station) {
  std::unique_ptr<Lobby> lobby(new Lobby(station));
  Lobby& own = *lobby;
  auto listener = Listener::Open(
      own.io_, station.options.tls, station.options.site_listen(), [&own](auto channel) {
        asio::co_spawn(channel->executor(), own.Admit(channel), asio::detached);
      });
  HW_TRY(listener);
  own.listener_ = *std::move(listener);
  own.thread_ = std::thread([&own, work = asio::make_work_guard(own.io_)] { own.io_.run(); });
  return lobby;
}

Lobby::~Lobby() {
  listener_.reset();
  readers_.Stop();
  io_.stop();
  if (thread_.joinable()) thread_.join();
}

asio::awaitable<void> Lobby::Admit(std::shared_ptr<Channel> channel) {
  asio::steady_timer limit(channel->executor(), kHelloWithin);
  limit.async_wait([channel](const asio::error_code& cancelled) {
    if (!cancelled) channel->Close();
  });
  proto::FromSite first;
  Bytes body;
  const Status read = co_await channel->Read(first, body);
  if (read.ok() && first.hello().reader()) {
    readers_.Serve(std::move(channel));
  } else {
    channel->Close();
  }
}

}  // namespace headwater
