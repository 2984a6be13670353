// A Channel for a caller that simply waits.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/dial/hub_dialer.h"

namespace headwater {

// Runs its connection on the calling thread. Every failure closes it.
class BlockingChannel {
 public:
  // `timeout` bounds each silence in a Read or a Write.
  explicit BlockingChannel(Duration timeout) : timeout_(timeout) {}

  // Takes the next outcome of a dialer that runs on io(), and says whose it is.
  Status Dial(HubDialer& dialer, std::string& address);
  // As in HubDialer. The connection stays open.
  std::string FindWayTo(HubDialer& dialer, const std::string& machine);
  // Both require is_open().
  Status Read(google::protobuf::MessageLite& header, Bytes& body);
  Status Write(const google::protobuf::MessageLite& header);
  void Close();
  // A call that takes long asks `give_up` now and then. If that is true, the call times out at
  // once.
  void GiveUpIf(std::function<bool()> give_up) { give_up_ = std::move(give_up); }

  asio::io_context& io() { return io_; }
  [[nodiscard]] bool is_open() const { return channel_ != nullptr; }
  // Whether the last call failed for want of an answer.
  [[nodiscard]] bool timed_out() const { return timed_out_; }

 private:
  // `dialer` is given if the operation is a dial.
  Status Finish(asio::awaitable<Status> operation, HubDialer* dialer = nullptr);
  // Returns false if it gives up.
  bool RunUntil(const bool& finished, Instant deadline);

  Duration timeout_;
  std::function<bool()> give_up_;
  asio::io_context io_;
  std::shared_ptr<Channel> channel_;
  bool timed_out_ = false;
};

}  // namespace headwater
