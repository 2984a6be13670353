#include "region/stripe/site_port.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/parallel.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

constexpr std::int64_t kMostConnections = 16'384;

}  // namespace

Status SitePort::Open(const TlsContext& tls, const std::string& address) {
  auto listener = Listener::Open(io_, tls, address, std::bind_front(&SitePort::Accept, this));
  HW_TRY(listener);
  listener_ = *std::move(listener);
  return {};
}

void SitePort::Start() {
  // TLS is most of a hub's work. Threads that aren't needed sleep.
  while (threads_.size() < Cores()) threads_.emplace_back([this] { io_.run(); });
}

void SitePort::Stop() {
  io_.stop();
  threads_.clear();
}

void SitePort::Accept(std::shared_ptr<Channel> channel) {
  if (slots_.use_count() > kMostConnections) {
    spdlog::warn("turned a connection away: {} are open", kMostConnections);
    channel->Close();
    return;
  }
  std::make_shared<SiteConnection>(++last_connection_, std::move(channel), silence_, pool_, owner_,
                                   slots_)
      ->Start();
}

}  // namespace headwater::regional
