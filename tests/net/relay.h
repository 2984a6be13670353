// Passes TCP on to a port of this machine, and lets a test slow it down or tamper with it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "net/coroutines.h"

namespace headwater {

class Relay {
 public:
  using Tamper = std::function<void(std::string& bytes)>;

  // It pauses for `pause` after each kPieceBytes, either way.
  explicit Relay(const std::string& target, Duration pause = {})
      : target_(kHost, std::stoi(target.substr(target.rfind(':') + 1))), pause_(pause) {
    asio::co_spawn(io_, Accept(), asio::detached);
    thread_ = std::thread([this] { io_.run(); });
  }
  ~Relay() {
    io_.stop();
    thread_.join();
  }

  [[nodiscard]] std::string address() const { return "127.0.0.1:" + std::to_string(port_); }

  // Ends all connections. `tamper` gets the target's first bytes on the next.
  void Cut(Tamper tamper) {
    asio::post(io_, [this, tamper = std::move(tamper)] {
      tamper_ = tamper;
      for (const Socket& socket : std::exchange(sockets_, {})) socket->close();
    });
  }

  // While so, what the target sends is lost.
  void Mute(bool muted) { muted_ = muted; }
  // It pauses for this long, too, after each kPieceBytes that go to the target. Later connections
  // get a small buffer, so that the caller's kernel feels that as it would a thin link.
  void SlowUploads(Duration pause) {
    asio::post(io_, [this, pause] {
      upload_pause_ = pause;
      acceptor_.set_option(asio::socket_base::receive_buffer_size(8 * kPieceBytes));
    });
  }
  // It reads nothing from callers while uploaded() is at least this.
  void StallAt(std::size_t bytes) { stall_at_ = bytes; }
  void Resume() { StallAt(SIZE_MAX); }
  [[nodiscard]] bool stalled() const { return uploaded_ >= stall_at_; }
  // The bytes that have gone to the target, and come from it.
  [[nodiscard]] std::size_t uploaded() const { return uploaded_; }
  [[nodiscard]] std::size_t downloaded() const { return downloaded_; }

 private:
  using Socket = std::shared_ptr<asio::ip::tcp::socket>;
  static constexpr std::size_t kPieceBytes = 4096;
  static inline const asio::ip::address kHost = asio::ip::address_v4::loopback();

  asio::awaitable<void> Accept() {
    for (;;) {
      const Socket caller = std::make_shared<Socket::element_type>(io_);
      const Socket callee = std::make_shared<Socket::element_type>(io_);
      co_await acceptor_.async_accept(*caller, asio::use_awaitable);
      asio::error_code refused;
      if (callee->connect(target_, refused)) continue;
      sockets_.push_back(caller);
      sockets_.push_back(callee);
      asio::co_spawn(io_, Move(caller, callee, /*is_up=*/true, nullptr), asio::detached);
      asio::co_spawn(io_, Move(callee, caller, /*is_up=*/false, std::exchange(tamper_, nullptr)),
                     asio::detached);
    }
  }

  asio::awaitable<void> Move(Socket from, Socket to, bool is_up, Tamper tamper) {
    asio::steady_timer timer(io_);
    asio::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    while (!error) {
      while (is_up && stalled()) co_await Wait(timer, std::chrono::milliseconds(2));
      std::string bytes(kPieceBytes, '\0');
      const std::size_t size = co_await from->async_read_some(asio::buffer(bytes), token);
      if (error) break;
      if (muted_ && !is_up) continue;
      bytes.resize(size);
      if (tamper) std::exchange(tamper, nullptr)(bytes);
      co_await asio::async_write(*to, asio::buffer(bytes), token);
      (is_up ? uploaded_ : downloaded_) += size;
      co_await Wait(timer, is_up ? pause_ + upload_pause_ : pause_);
    }
    to->close(error);
  }

  asio::io_context io_;
  asio::ip::tcp::endpoint target_;
  Duration pause_;
  Duration upload_pause_{};
  asio::ip::tcp::acceptor acceptor_{io_, {kHost, 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  std::vector<Socket> sockets_;
  Tamper tamper_;
  std::atomic<bool> muted_ = false;
  std::atomic<std::size_t> uploaded_ = 0;
  std::atomic<std::size_t> downloaded_ = 0;
  std::atomic<std::size_t> stall_at_ = SIZE_MAX;
  std::thread thread_;
};

}  // namespace headwater
