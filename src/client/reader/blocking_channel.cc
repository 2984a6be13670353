#include "client/reader/blocking_channel.h"

#include <fmt/format.h>

#include "net/arrivals.h"

namespace headwater {
namespace {

constexpr Duration kReconsiderEvery = std::chrono::seconds(2);

asio::awaitable<Status> Keep(HubDialer& dialer, std::string& address,
                             std::shared_ptr<Channel>& channel) {
  const HubDialer::Outcome dialed = co_await dialer.Next();
  address = dialed.address;
  if (!dialed.channel.ok()) co_return dialed.channel.error();
  channel = *dialed.channel;
  co_return Status();
}

}  // namespace

Status BlockingChannel::Dial(HubDialer& dialer, std::string& address) {
  Close();
  return Finish(Keep(dialer, address, channel_), &dialer);
}

std::string BlockingChannel::FindWayTo(HubDialer& dialer, const std::string& machine) {
  std::optional<std::string> way;
  asio::co_spawn(io_, dialer.FindWayTo(machine, timeout_),
                 [&](const std::exception_ptr& thrown, std::string found) {
                   if (thrown) std::rethrow_exception(thrown);
                   way = std::move(found);
                 });
  io_.restart();
  while (!way) io_.run_one();
  return *way;
}

Status BlockingChannel::Read(google::protobuf::MessageLite& header, Bytes& body) {
  return Finish(channel_->Read(header, body));
}

Status BlockingChannel::Write(const google::protobuf::MessageLite& header) {
  return Finish(channel_->Write(header, {}));
}

void BlockingChannel::Close() {
  if (channel_) channel_->Close();
  channel_.reset();
}

bool BlockingChannel::RunUntil(const bool& finished, Instant deadline) {
  for (;;) {
    const Instant pause = std::min(deadline, Clock::now() + kReconsiderEvery);
    while (!finished && io_.run_one_until(pause) > 0) {
    }
    if (finished || pause == deadline) return true;
    if (give_up_ && give_up_()) return false;
    io_.poll();  // The answer may have come meanwhile, and the deadline too.
  }
}

Status BlockingChannel::Finish(asio::awaitable<Status> operation, HubDialer* dialer) {
  Status status;
  bool finished = false;
  asio::co_spawn(io_, std::move(operation), [&](const std::exception_ptr& thrown, Status result) {
    if (thrown) std::rethrow_exception(thrown);
    status = std::move(result);
    finished = true;
  });
  io_.restart();
  // Dials that lost their race may still be under way, so `io_` needn't run out of work.
  for (Duration quiet{}; !finished && quiet < timeout_;) {
    if (!RunUntil(finished, Clock::now() + (timeout_ - quiet))) {
      if (dialer != nullptr) dialer->Abandon({ErrorCode::kUnavailable, "the dial was given up"});
      break;
    }
    quiet = channel_ ? SinceDataArrived(channel_->socket().native_handle()) : timeout_;
  }
  timed_out_ = !finished && channel_;
  if (timed_out_) channel_->Close();
  while (!finished) io_.run_one();
  if (timed_out_) {
    status = Error{ErrorCode::kUnavailable, fmt::format("no answer in {} s", ToSeconds(timeout_))};
  }
  if (!status.ok()) Close();
  return status;
}

}  // namespace headwater
