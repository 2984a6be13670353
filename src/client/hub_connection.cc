#include "client/hub_connection.h"

#include <fmt/format.h>

#include "base/try.h"
#include "net/coroutines.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWelcomeWithin = 10s;
constexpr Duration kBeatUntilWelcome = 250ms;
// A hub that refuses a site closes all its connections, and the reason comes on only one of them.
constexpr Duration kRefusalWithin = 100ms;
// The protocol has a few frames in flight at most, so more means that the hub has stopped reading.
constexpr std::size_t kMaxQueuedFrames = 256;
constexpr double kMaxSilenceS = 86'400;
constexpr const char* kUnanswered =
    "it hung up without an answer, as it does while it lacks a stripe. If that lasts, check "
    "`headwater status`, and that this is its site_address, not its hub_address";

}  // namespace

HubConnection::HubConnection(TlsContext tls, std::shared_ptr<Channel> control, Handler& handler)
    : tls_(std::move(tls)),
      handler_(handler),
      beat_(control->executor()),
      heartbeat_(kBeatUntilWelcome),
      silence_(kWelcomeWithin) {
  lanes_.emplace_back(beat_.get_executor()).channel = std::move(control);
}

asio::awaitable<Error> HubConnection::Serve() {
  *lanes_.front().frames.emplace_back().mutable_hello() = handler_.Hello();
  Spawn(Write(lanes_.front()));
  Spawn(KeepAlive());
  const Error lost = co_await Read(0);
  End({ErrorCode::kUnavailable, answered_ ? lost.message : kUnanswered});
  co_return *ended_;
}

void HubConnection::End(Error reason) {
  if (!ended_) ended_ = std::move(reason);
  beat_.cancel();
  for (Lane& lane : lanes_) {
    if (lane.channel) lane.channel->Close();
    lane.writer.cancel();
    lane.reader.cancel();
  }
}

void HubConnection::Send(proto::FromSite frame) {
  lanes_.front().frames.push_back(std::move(frame));
  WakeWriter(lanes_.front());
}

void HubConnection::SendChunks(std::shared_ptr<const CodedVector> vector) {
  const auto upload = std::make_shared<Upload>(Upload{std::move(vector)});
  for (std::size_t part = 0; part < lanes_.size(); ++part) {
    lanes_[part].uploads.push_back({upload, upload->vector->RunsIn(handler_.parts().values[part])});
    WakeWriter(lanes_[part]);
  }
}

void HubConnection::WakeReaders() {
  for (Lane& lane : lanes_) lane.reader.cancel();
}

void HubConnection::WakeWriter(Lane& lane) {
  lane.writer.cancel();
  if (lane.frames.size() + lane.uploads.size() > kMaxQueuedFrames) {
    End({ErrorCode::kUnavailable, "the hub has stopped reading"});
  }
}

void HubConnection::Spawn(asio::awaitable<void> task) {
  asio::co_spawn(
      beat_.get_executor(), std::move(task),
      [self = shared_from_this()](const std::exception_ptr& thrown) { Rethrow(thrown); });
}

void HubConnection::Attach(const proto::Welcome& welcome) {
  const std::vector<StripeId>& stripes = handler_.parts().stripes;
  for (std::size_t part = 1; part < stripes.size(); ++part) {
    Lane& lane = lanes_.emplace_back(beat_.get_executor());
    proto::Attach& attach = *lane.frames.emplace_back().mutable_attach();
    attach.set_hub_nonce(welcome.hub_nonce());
    attach.set_stripe(stripes[part]);
    attach.set_ticket(welcome.ticket());
    Spawn(ServeStripe(part, welcome.stripe_addresses(static_cast<int>(stripes[part]))));
  }
}

asio::awaitable<void> HubConnection::ServeStripe(std::size_t part, std::string address) {
  const Result<std::shared_ptr<Channel>> channel = co_await Channel::Dial(tls_, address, silence_);
  if (ended_) co_return;
  Lane& lane = lanes_[part];
  Error lost;
  if (channel.ok()) {
    lane.channel = *channel;
    Spawn(Write(lane));
    lost = co_await Read(part);
  } else {
    lost = channel.error();
  }
  if (!ended_) co_await Wait(lane.reader, kRefusalWithin);
  if (ended_) co_return;
  End({ErrorCode::kUnavailable,
       fmt::format("its stripe {} at {}: {}", handler_.parts().stripes[part], address,
                   lost.message)});
}

asio::awaitable<Error> HubConnection::Read(std::size_t part) {
  Lane& lane = lanes_[part];
  proto::ToSite frame;
  Bytes body;
  while (!ended_) {
    const Status read = co_await lane.channel->Read(frame, body);
    if (!read.ok()) co_return read.error();
    answered_ = true;
    heard_at_ = Clock::now();
    while (!ended_ && frame.has_model() && !handler_.TakesModel(part)) {
      co_await Wait(lane.reader, 1h);
    }
    if (ended_) break;
    if (const Status taken = OnFrame(part, frame, body); !taken.ok()) End(taken.error());
  }
  co_return *ended_;
}

Status HubConnection::OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body) {
  if (part != 0 && !frame.has_model() && !frame.has_chunk()) {
    return Error{ErrorCode::kCorrupt, "a stripe sent what only the head may"};
  }
  const proto::Welcome& welcome = frame.welcome();
  if (frame.has_welcome() &&
      !(0 < welcome.heartbeat_s() && welcome.heartbeat_s() < welcome.silence_s() &&
        welcome.silence_s() <= kMaxSilenceS)) {
    return Error{ErrorCode::kCorrupt, "the hub sent impossible timeouts"};
  }
  HW_TRY(handler_.OnFrame(part, frame, body));
  if (frame.has_welcome()) {
    heartbeat_ = FromSeconds(welcome.heartbeat_s());
    silence_ = FromSeconds(welcome.silence_s());
    beat_.cancel();
    Attach(welcome);
  } else if (frame.has_model() || frame.chunk().last()) {
    WakeReaders();
  }
  return {};
}

asio::awaitable<void> HubConnection::Write(Lane& lane) {
  while (!ended_) {
    proto::FromSite frame;
    ByteView body;
    if (!lane.frames.empty()) {
      frame = std::move(lane.frames.front());
      lane.frames.pop_front();
    } else if (!lane.uploads.empty()) {
      UploadPart& next = lane.uploads.front();
      body = next.upload->vector->TakeChunk(next.runs_left, *frame.mutable_chunk());
    } else {
      co_await Wait(lane.writer, 1h);
      continue;
    }
    const Status written = co_await lane.channel->Write(frame, body);
    // The reader ends the connection, so that a refusal that it has already read is the reason.
    if (!written.ok() || ended_) co_return;
    if (!frame.has_chunk()) continue;
    Upload& upload = *lane.uploads.front().upload;
    upload.done_bytes += body.size();
    handler_.OnSent(upload.done_bytes, upload.vector->bytes());
    if (frame.chunk().last()) lane.uploads.pop_front();
    // A socket that never fills would keep the other parts, and the heartbeats, waiting.
    co_await asio::post(beat_.get_executor(), asio::use_awaitable);
  }
}

asio::awaitable<void> HubConnection::KeepAlive() {
  while (!ended_) {
    co_await Wait(beat_, heartbeat_);
    if (ended_) break;
    if (Clock::now() - heard_at_ > silence_) {
      End({ErrorCode::kUnavailable, "the hub has gone silent"});
    } else if (lanes_.front().frames.empty()) {
      proto::FromSite frame;
      *frame.mutable_heartbeat() = handler_.Heartbeat();
      Send(std::move(frame));
    }
    // A firewall would forget a stripe's connection while the site pauses, as for an evaluation.
    for (std::size_t part = 1; part < lanes_.size(); ++part) {
      Lane& lane = lanes_[part];
      if (!lane.frames.empty() || !lane.uploads.empty()) continue;
      lane.frames.emplace_back().mutable_heartbeat();
      WakeWriter(lane);
    }
  }
}

}  // namespace headwater
