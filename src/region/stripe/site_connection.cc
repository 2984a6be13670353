#include "region/stripe/site_connection.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "base/runs.h"
#include "base/try.h"
#include "net/coroutines.h"
#include "region/applicant.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kMostQueuedMessages = 4096;
// Only a hello is large. A chunk of single blocks needs a third of this.
constexpr std::size_t kLargestLaterHeader = std::size_t{128} << 10;
// Lossless values, and the few bytes that each run adds.
constexpr std::size_t kMostChunkBytes = kChunkValues * (sizeof(float) + 1);
// In units of T. A peer whose heartbeats go on while its transfer doesn't would hold credit for
// ever.
constexpr int kStallSilences = 6;

bool Intersects(const std::vector<Range>& holds, const Range& run) {
  const auto held = std::ranges::partition_point(
      holds, [&](const Range& range) { return range.end() <= run.first; });
  return held != holds.end() && held->first < run.end();
}

}  // namespace

SiteConnection::SiteConnection(ConnectionId id, std::shared_ptr<Channel> channel, Duration silence,
                               BufferPool& pool, Owner& owner, std::shared_ptr<void> slot)
    : id_(id),
      channel_(std::move(channel)),
      descriptor_(channel_->socket().native_handle()),
      executor_(channel_->executor()),
      silence_(silence),
      pool_(pool),
      owner_(owner),
      slot_(std::move(slot)),
      wake_reader_(executor_, Instant::max()),
      wake_writer_(executor_, Instant::max()),
      watch_(executor_),
      read_by_(Clock::now() + kStallSilences * silence) {}

void SiteConnection::Start() {
  // co_spawn may run a coroutine before it returns, and the caller may hold its owner's lock.
  asio::post(executor_, [self = shared_from_this()] {
    asio::co_spawn(self->executor_, self->ReadLoop(self), Rethrow);
    asio::co_spawn(self->executor_, self->WriteLoop(self), Rethrow);
    asio::co_spawn(self->executor_, self->WatchLoop(self), Rethrow);
  });
}

bool SiteConnection::has_unread() const {
  int bytes = 0;
  return ::ioctl(descriptor_, FIONREAD, &bytes) == 0 && bytes > 0;
}

template <typename Change>
void SiteConnection::Post(Change change) {
  asio::post(executor_, [self = shared_from_this(), change = std::move(change)]() mutable {
    if (self->closed_ || self->finishing_) return;
    change();
    self->wake_reader_.cancel();
    self->wake_writer_.cancel();
  });
}

void SiteConnection::Send(proto::ToSite message) {
  Post([this, message = std::move(message)]() mutable { Queue(std::move(message)); });
}

void SiteConnection::Stay() {
  Post([this] { read_by_ = Instant::max(); });
}

void SiteConnection::Stream(Outgoing outgoing) {
  Post([this, outgoing = std::move(outgoing)]() mutable { outgoing_ = std::move(outgoing); });
}

void SiteConnection::Expect(Incoming incoming) {
  Post([this, incoming = std::move(incoming)]() mutable {
    incoming_ = std::move(incoming);
    LimitFrames();
    read_by_ = Clock::now() + kStallSilences * silence_;
  });
}

void SiteConnection::Finish() {
  Post([this] {
    finishing_ = true;
    incoming_.reset();
    read_by_ = Clock::now() + silence_;
    // A peer that isn't reading would pin the model that is on its way.
    if (outgoing_ && (messages_.empty() || !messages_.back().has_refusal()))
      Close("it was removed");
  });
}

void SiteConnection::LimitFrames() {
  channel_->LimitFrames(kLargestLaterHeader, incoming_ || data_only_ ? kMostChunkBytes : 0);
}

void SiteConnection::Queue(proto::ToSite message) {
  welcomed_ = welcomed_ || message.has_welcome();
  messages_.push_back(std::move(message));
  if (messages_.size() > kMostQueuedMessages) Close("it doesn't read what it is sent");
}

void SiteConnection::Close(const std::string& reason) {
  if (std::exchange(closed_, true)) return;
  channel_->Close();
  wake_reader_.cancel();
  wake_writer_.cancel();
  watch_.cancel();
  owner_.OnClosed(id_, reason);
}

asio::awaitable<void> SiteConnection::ReadLoop(std::shared_ptr<SiteConnection> self) {
  proto::FromSite message;
  Bytes body;
  channel_->LimitFrames(kMaxHeaderBytes, 0);
  Status status = co_await channel_->Read(message, body);
  if (closed_) co_return;
  if (!status.ok() || !(message.has_hello() || message.has_attach())) {
    Close("it sent no hello");
    co_return;
  }
  if (message.hello().reader()) {
    closed_ = true;
    wake_writer_.cancel();
    watch_.cancel();
    owner_.OnReader(std::move(channel_));
    co_return;
  }
  data_only_ = message.has_attach();
  LimitFrames();
  owner_.OnFirst(self, message, channel_->peer());
  while (status.ok() && !closed_) {
    status = co_await channel_->Read(message, body);
    // Credit goes by the control connection, so a chunk may be here before the head's order is.
    while (status.ok() && data_only_ && message.has_chunk() && !incoming_ && !finishing_ &&
           !closed_) {
      read_by_ = std::min(read_by_, Clock::now() + kStallSilences * silence_);
      co_await Wait(wake_reader_);
    }
    if (status.ok() && !finishing_ && !closed_) status = Take(message, body);
  }
  if (!status.ok()) Close("its connection ended: " + status.error().message);
}

Status SiteConnection::Take(const proto::FromSite& message, Bytes& body) {
  if (!data_only_) owner_.OnHeard(id_);
  if (message.has_chunk()) return TakeChunk(message.chunk(), body);
  if (data_only_ && message.has_heartbeat() && body.empty()) return {};
  if (data_only_) return Error{ErrorCode::kInvalid, "a data connection carries only chunks"};
  if (!body.empty()) return Error{ErrorCode::kInvalid, "only a chunk may have a body"};
  owner_.OnMessage(id_, message);
  return {};
}

Status SiteConnection::TakeChunk(const proto::Chunk& chunk, Bytes& body) {
  if (!incoming_) return Error{ErrorCode::kInvalid, "a chunk came without credit"};
  // Between uploads a connection keeps no buffer, so a first chunk's is not the pool's.
  if (!std::exchange(incoming_->begun, true)) {
    const Bytes first = std::exchange(body, pool_.Take());
    body.resize(first.size());
    std::copy_n(first.data(), first.size(), body.data());
  }
  HW_TRY(incoming_->upload.Add(chunk, std::exchange(body, chunk.last() ? Bytes() : pool_.Take())));
  read_by_ = chunk.last() ? Instant::max() : Clock::now() + kStallSilences * silence_;
  if (chunk.last()) {
    Incoming done = *std::exchange(incoming_, std::nullopt);
    LimitFrames();
    done.on_uploaded(done.upload.Take());
  }
  return {};
}

asio::awaitable<void> SiteConnection::WriteLoop(
    [[maybe_unused]] std::shared_ptr<SiteConnection> self) {
  while (!closed_) {
    write_by_ = Clock::now() + kStallSilences * silence_;
    Status status;
    if (!messages_.empty()) {
      const proto::ToSite message = std::move(messages_.front());
      messages_.pop_front();
      refused_ = refused_ || message.has_refusal() || message.has_redirect();
      status = co_await channel_->Write(message, {});
    } else if (finishing_) {
      // Closing with unread frames resets the connection, which could take a refusal with it.
      if (!refused_) Close("it was removed");
      co_return;
    } else if (outgoing_) {
      status = co_await WriteChunk();
    } else {
      write_by_ = Instant::max();
      co_await Wait(wake_writer_);
    }
    if (!status.ok()) Close("its connection ended: " + status.error().message);
  }
}

asio::awaitable<Status> SiteConnection::WriteChunk() {
  Outgoing& outgoing = outgoing_.value();
  if (outgoing.next_chunk == outgoing.model->size()) {
    std::exchange(outgoing_, std::nullopt)->on_sent();
    co_return Status();
  }
  const EncodedChunk& chunk = (*outgoing.model)[outgoing.next_chunk++];
  proto::ToSite message;
  proto::Chunk& header = *message.mutable_chunk();
  header.set_last(outgoing.next_chunk == outgoing.model->size());
  std::vector<Range> wanted;
  for (const EncodedChunk::Run& run : chunk.runs) {
    if (!Intersects(*outgoing.holds, run.range)) continue;
    proto::ValueRange& range = *header.add_runs();
    range.set_first(run.range.first);
    range.set_count(run.range.count);
    wanted.push_back(run.bytes);
  }
  if (wanted.empty() && !header.last()) co_return Status();
  if (wanted.size() == chunk.runs.size()) co_return co_await channel_->Write(message, chunk.body);
  Bytes body;
  for (const Range& bytes : wanted) {
    const ByteView run = bytes.Of(chunk.body);
    body.insert(body.end(), run.begin(), run.end());
  }
  co_return co_await channel_->Write(message, body);
}

asio::awaitable<void> SiteConnection::WatchLoop(
    [[maybe_unused]] std::shared_ptr<SiteConnection> self) {
  while (!closed_) {
    if (Clock::now() > std::min(read_by_, write_by_)) {
      Close("its transfer stalled");
      co_return;
    }
    if (welcomed_ && !finishing_ && messages_.empty()) {
      messages_.emplace_back().mutable_heartbeat();
      wake_writer_.cancel();
    }
    co_await Wait(watch_, HeartbeatPeriod(silence_));
  }
}

}  // namespace headwater::regional
