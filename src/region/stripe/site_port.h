// The port that sites dial, and the threads that serve its connections.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "region/stripe/site_connection.h"

namespace headwater::regional {

// It must outlive all its connections.
class SitePort {
 public:
  explicit SitePort(Duration silence) : silence_(silence) {}

  // `machine` is as in Channel::machine.
  Status Open(const TlsContext& tls, const std::string& address, const std::string& machine);
  // The owner is called only between these two. A second Start names that of later connections.
  void Start(SiteConnection::Owner& owner);
  void Stop();

  // Adds threads for a stripe of this size, up to one for each core. Any thread may call it.
  void Fit(std::uint64_t values);
  // The same, until it has so many.
  void Grow(std::size_t threads);

  [[nodiscard]] std::uint16_t number() const { return listener_->port(); }
  [[nodiscard]] asio::any_io_executor executor() { return io_.get_executor(); }
  [[nodiscard]] BufferPool& pool() { return pool_; }

 private:
  void Accept(std::shared_ptr<Channel> channel);

  Duration silence_;
  std::atomic<SiteConnection::Owner*> owner_ = nullptr;
  BufferPool pool_;
  std::atomic<std::uint64_t> last_connection_ = 0;
  std::shared_ptr<void> slots_ = std::make_shared<bool>();  // Each connection holds a copy.
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io_.get_executor()};
  std::unique_ptr<Listener> listener_;
  std::mutex threads_mutex_;
  std::vector<std::jthread> threads_;
};

}  // namespace headwater::regional
