#include "region/stripe/site_port.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/parallel.h"
#include "base/thread_name.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

constexpr std::int64_t kMostConnections = 16'384;
// TLS is most of a hub's work, so a large stripe may need every core for it. Threads that aren't
// needed cost a tenth of a small hub's CPU in wake-ups.
constexpr std::size_t kLeastThreads = 1;
constexpr std::uint64_t kValuesPerThread = 3 << 20;
constexpr std::size_t kConnectionsPerThread = 64;

}  // namespace

Status SitePort::Open(const TlsContext& tls, const std::string& address,
                      const std::string& machine) {
  auto listener =
      Listener::OpenForSites(io_, tls, address, machine, std::bind_front(&SitePort::Accept, this));
  HW_TRY(listener);
  listener_ = *std::move(listener);
  return {};
}

void SitePort::Start(SiteConnection::Owner& owner) {
  owner_ = &owner;
  Grow(kLeastThreads);
}

void SitePort::Fit(std::uint64_t values) { Grow(kLeastThreads + values / kValuesPerThread); }

void SitePort::Grow(std::size_t threads) {
  const std::scoped_lock lock(threads_mutex_);
  while (threads_.size() < threads && threads_.size() < Cores() && !io_.stopped()) {
    threads_.emplace_back([this] {
      NameThisThread("site-port");
      io_.run();
    });
  }
}

void SitePort::Stop() {
  io_.stop();
  // They are joined outside the lock, since one of them may be in Grow.
  std::vector<std::jthread> threads;
  const std::scoped_lock lock(threads_mutex_);
  threads.swap(threads_);
}

void SitePort::Accept(std::shared_ptr<Channel> channel) {
  if (slots_.use_count() > kMostConnections) {
    spdlog::warn("turned a connection away: {} are open", kMostConnections);
    channel->Close();
    return;
  }
  Grow(kLeastThreads + static_cast<std::size_t>(slots_.use_count()) / kConnectionsPerThread);
  const auto connection = std::make_shared<SiteConnection>(++last_connection_, *channel, silence_,
                                                           pool_, *owner_, slots_);
  connection->Start(std::move(channel));
}

}  // namespace headwater::regional
