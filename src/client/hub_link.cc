#include "client/hub_link.h"

#include <pthread.h>

#include <csignal>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDialTimeout = 3s;
constexpr Duration kRedialAfter = 100ms;
constexpr Duration kWelcomeWithin = 10s;
// The protocol has a few frames in flight at most, so more means that the hub has stopped reading.
constexpr std::size_t kMaxQueuedFrames = 256;
constexpr double kMaxSilenceS = 86'400;
constexpr const char* kUnanswered =
    "it hung up without an answer; check that this is its site_address, not its hub_address";

// Ends at the timer's expiry or its cancellation alike.
asio::awaitable<void> Wait(asio::steady_timer& timer, Duration duration) {
  asio::error_code ignored;
  timer.expires_after(duration);
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, ignored));
}

bool IsForGood(const Error& error) {
  return error.code == ErrorCode::kRefused || error.code == ErrorCode::kInvalid;
}

}  // namespace

struct HubLink::Connection {
  explicit Connection(std::shared_ptr<Channel> dialed)
      : channel(std::move(dialed)), wake_writer(channel->executor()), beat(channel->executor()) {}

  // The first reason is the one that counts.
  void End(Error reason) {
    if (!ended) ended = std::move(reason);
    channel->Close();
    wake_writer.cancel();
    beat.cancel();
  }

  std::shared_ptr<Channel> channel;
  asio::steady_timer wake_writer;
  asio::steady_timer beat;
  std::deque<proto::FromSite> frames;
  std::deque<std::shared_ptr<const CodedVector>> vectors;
  Duration heartbeat = 250ms;
  Duration silence = kWelcomeWithin;
  Instant heard_at = Clock::now();
  std::optional<Error> ended;
};

HubLink::HubLink(TlsContext tls, std::string address, Handler& handler)
    : tls_(std::move(tls)), address_(std::move(address)), handler_(handler) {}

void HubLink::Start() {
  asio::co_spawn(io_, DialForEver(), [](const std::exception_ptr& thrown) {
    if (thrown) std::rethrow_exception(thrown);
  });
  thread_ = std::thread([this] {
    // Signals belong to the program's own threads.
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    io_.run();
  });
}

void HubLink::Stop() {
  io_.stop();
  if (thread_.joinable()) thread_.join();
  if (connection_) connection_->channel->Close();
}

void HubLink::Send(proto::FromSite frame) {
  if (!connection_) return;
  connection_->frames.push_back(std::move(frame));
  connection_->wake_writer.cancel();
  if (connection_->frames.size() + connection_->vectors.size() > kMaxQueuedFrames) {
    connection_->End({ErrorCode::kUnavailable, "the hub has stopped reading"});
  }
}

void HubLink::SendChunks(std::shared_ptr<const CodedVector> vector) {
  if (!connection_) return;
  connection_->vectors.push_back(std::move(vector));
  connection_->wake_writer.cancel();
}

asio::awaitable<void> HubLink::DialForEver() {
  asio::steady_timer pause(io_);
  for (;;) {
    Result<std::shared_ptr<Channel>> channel = co_await Channel::Dial(tls_, address_, kDialTimeout);
    Error error;
    if (channel.ok()) {
      error = co_await Serve(std::move(*channel));
    } else {
      error = channel.error();
    }
    handler_.OnDisconnect(error, IsForGood(error));
    if (IsForGood(error)) co_return;
    co_await Wait(pause, kRedialAfter);
  }
}

asio::awaitable<Error> HubLink::Serve(std::shared_ptr<Channel> channel) {
  const auto connection = connection_ = std::make_shared<Connection>(std::move(channel));
  ++connections_;
  *connection->frames.emplace_back().mutable_hello() = handler_.Hello();
  asio::co_spawn(io_, Write(connection), asio::detached);
  asio::co_spawn(io_, KeepAlive(connection), asio::detached);

  proto::ToSite frame;
  Bytes body;
  for (bool answered = false; !connection->ended; answered = true) {
    const Status read = co_await connection->channel->Read(frame, body);
    if (!read.ok()) {
      connection->End({ErrorCode::kUnavailable, answered ? read.error().message : kUnanswered});
    } else if (const Status taken = OnFrame(*connection, frame, body); !taken.ok()) {
      connection->End(taken.error());
    }
  }
  connection_.reset();
  co_return *connection->ended;
}

Status HubLink::OnFrame(Connection& connection, const proto::ToSite& frame, ByteView body) {
  connection.heard_at = Clock::now();
  if (frame.has_refusal()) return OnRefusal(frame.refusal());
  if (frame.has_welcome()) {
    const proto::Welcome& welcome = frame.welcome();
    if (!(0 < welcome.heartbeat_s() && welcome.heartbeat_s() < welcome.silence_s() &&
          welcome.silence_s() <= kMaxSilenceS)) {
      return Error{ErrorCode::kCorrupt, "the hub sent impossible timeouts"};
    }
    connection.heartbeat = FromSeconds(welcome.heartbeat_s());
    connection.silence = FromSeconds(welcome.silence_s());
    connection.beat.cancel();
    name_in_use_since_.reset();
  }
  return handler_.OnFrame(frame, body);
}

Error HubLink::OnRefusal(const proto::Refusal& refusal) {
  if (refusal.name_in_use()) {
    if (!name_in_use_since_) name_in_use_since_ = Clock::now();
    if (ToSeconds(Clock::now() - *name_in_use_since_) < 2 * refusal.silence_s()) {
      return {ErrorCode::kUnavailable, refusal.reason()};
    }
  }
  return {ErrorCode::kRefused, "the hub refused this site: " + refusal.reason()};
}

asio::awaitable<void> HubLink::Write(std::shared_ptr<Connection> connection) {
  std::size_t next_run = 0;
  while (!connection->ended) {
    proto::FromSite frame;
    ByteView body;
    if (!connection->frames.empty()) {
      frame = std::move(connection->frames.front());
      connection->frames.pop_front();
    } else if (!connection->vectors.empty()) {
      body = connection->vectors.front()->TakeChunk(next_run, *frame.mutable_chunk());
    } else {
      co_await Wait(connection->wake_writer, 1h);
      continue;
    }
    const Status written = co_await connection->channel->Write(frame, body);
    // The reader ends the connection, so that a refusal that it has already read is the reason.
    if (!written.ok()) co_return;
    if (!frame.has_chunk()) continue;
    const CodedVector& vector = *connection->vectors.front();
    next_run += static_cast<std::size_t>(frame.chunk().runs_size());
    handler_.OnSent(vector.bytes_before(next_run), vector.bytes());
    if (frame.chunk().last()) {
      connection->vectors.pop_front();
      next_run = 0;
    }
  }
}

asio::awaitable<void> HubLink::KeepAlive(std::shared_ptr<Connection> connection) {
  while (!connection->ended) {
    co_await Wait(connection->beat, connection->heartbeat);
    if (connection->ended) break;
    if (Clock::now() - connection->heard_at > connection->silence) {
      connection->End({ErrorCode::kUnavailable, "the hub has gone silent"});
    } else if (connection->frames.empty()) {
      proto::FromSite frame;
      *frame.mutable_heartbeat() = handler_.Heartbeat();
      Send(std::move(frame));
    }
  }
}

}  // namespace headwater
