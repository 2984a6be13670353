#include "reader/blocking_channel.h"

#include <fmt/format.h>

namespace headwater {
namespace {

asio::awaitable<Status> Keep(asio::awaitable<Result<std::shared_ptr<Channel>>> dialling,
                             std::shared_ptr<Channel>& channel) {
  const auto dialled = co_await std::move(dialling);
  if (!dialled.ok()) co_return dialled.error();
  channel = *dialled;
  co_return Status();
}

}  // namespace

Status BlockingChannel::Dial(const TlsContext& tls, const std::string& address) {
  Close();
  return Finish(Keep(Channel::Dial(tls, address, timeout_), channel_));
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

Status BlockingChannel::Finish(asio::awaitable<Status> operation) {
  Status status;
  bool finished = false;
  asio::co_spawn(io_, std::move(operation), [&](const std::exception_ptr& thrown, Status result) {
    if (thrown) std::rethrow_exception(thrown);
    status = std::move(result);
    finished = true;
  });
  io_.restart();
  io_.run_for(timeout_);
  timed_out_ = !finished;
  if (timed_out_ && channel_) channel_->Close();
  io_.run();
  if (timed_out_ && channel_) {
    status = Error{ErrorCode::kUnavailable, fmt::format("no answer in {} s", ToSeconds(timeout_))};
  }
  if (!status.ok()) Close();
  return status;
}

}  // namespace headwater
