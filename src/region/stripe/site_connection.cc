#include "region/stripe/site_connection.h"

#include <poll.h>

#include <algorithm>
#include <utility>

#include "base/runs.h"
#include "base/try.h"
#include "net/arrivals.h"
#include "region/applicant.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kMostQueuedMessages = 4096;
// Lossless values, and the few bytes that each run adds.
constexpr std::size_t kMostChunkBytes = kChunkValues * (sizeof(float) + 1);
// In units of T. A peer whose heartbeats go on while its transfer doesn't would hold credit for
// ever.
constexpr int kStallSilences = 6;
constexpr Duration kKernelTick = std::chrono::milliseconds(10);  // At most.

}  // namespace

SiteConnection::SiteConnection(ConnectionId id, Channel& channel, Duration silence,
                               BufferPool& pool, Owner& owner, std::shared_ptr<void> slot)
    : FrameLoop(channel.executor()),
      id_(id),
      descriptor_(channel.socket().native_handle()),
      silence_(silence),
      pool_(pool),
      owner_(owner),
      slot_(std::move(slot)),
      read_by_(kStallSilences * silence) {
  channel.LimitFrames(kMaxHeaderBytes, 0);
  SetTick(HeartbeatPeriod(silence));
}

bool SiteConnection::has_unread() const {
  // Not the bytes that it holds, since the start of a chunk stays there until its end has come.
  pollfd readable{descriptor_, POLLIN};
  return (::poll(&readable, 1, 0) > 0 && (readable.revents & POLLIN) != 0) ||
         SinceDataArrived(descriptor_) < silence_ / 2;  // A chunk is still on its way in.
}

template <typename Change>
void SiteConnection::Post(Change change) {
  asio::post(executor(), [this, self = shared_from_this(), change = std::move(change)]() mutable {
    if (closed() || finishing_) return;
    change();
    Wake();
  });
}

void SiteConnection::Send(proto::ToSite message) {
  Post([this, message = std::move(message)]() mutable {
    welcomed_ = welcomed_ || message.has_welcome();
    refused_ = refused_ || message.has_refusal() || message.has_redirect();
    Queue({std::move(message)});
    if (queued() > kMostQueuedMessages) Drop("it doesn't read what it is sent");
  });
}

void SiteConnection::Stay() {
  Post([this] { read_by_ = Duration::max(); });
}

void SiteConnection::Stream(Outgoing outgoing) {
  Post([this, outgoing = std::move(outgoing)]() mutable {
    if (outgoing.header) {
      Queue({*std::exchange(outgoing.header, std::nullopt)});
      QueueChunk(outgoing);
    }
    outgoing_ = std::move(outgoing);
  });
}

void SiteConnection::Expect(Incoming incoming) {
  Post([this, incoming = std::move(incoming)]() mutable {
    incoming_ = std::move(incoming);
    LimitFrames();
    AllowTime();
  });
}

void SiteConnection::Finish() {
  Post([this] {
    finishing_ = true;
    incoming_.reset();
    read_by_ = awake() + silence_;
    // A peer that isn't reading would pin the model that is on its way.
    if (outgoing_ && !refused_) Drop("it was removed");
  });
}

void SiteConnection::LimitFrames() {
  channel().LimitFrames(kMaxHeaderBytes, incoming_ || data_only_ ? kMostChunkBytes : 0);
}

void SiteConnection::AllowTime() { read_by_ = awake() + kStallSilences * silence_; }

void SiteConnection::Drop(const std::string& reason) { Close({ErrorCode::kCancelled, reason}); }

void SiteConnection::OnClosed(const Error& cause) {
  const bool dropped = cause.code == ErrorCode::kCancelled;
  owner_.OnClosed(id_, (dropped ? "" : "its connection ended: ") + cause.message);
}

// Credit goes by the control connection, so a chunk may be here before the head's order is.
bool SiteConnection::Takes(const proto::FromSite& message) {
  const bool early = data_only_ && message.has_chunk() && !incoming_ && !finishing_;
  if (early && read_by_ == Duration::max()) AllowTime();
  return !early;
}

void SiteConnection::Place(const proto::FromSite& message, Bytes& body) {
  if (incoming_ && !message.chunk().runs().empty()) body = pool_.Take();
  inside_chunk_ = message.has_chunk();
}

void SiteConnection::TakeFirst(const proto::FromSite& message) {
  if (!message.has_hello() && !message.has_attach()) return Drop("it sent no hello");
  if (message.hello().reader()) return owner_.OnReader(Release());
  data_only_ = message.has_attach();
  LimitFrames();
  credential_of_ = channel().credential().issued_at;
  owner_.OnFirst(std::static_pointer_cast<SiteConnection>(shared_from_this()), message,
                 channel().credential());
}

Status SiteConnection::OnFrame(const proto::FromSite& message, Bytes& body) {
  if (finishing_) return {};
  if (!std::exchange(greeted_, true)) {
    TakeFirst(message);
    return {};
  }
  if (!data_only_) owner_.OnHeard(id_);
  if (const Identity& newest = channel().credential();
      !data_only_ && std::exchange(credential_of_, newest.issued_at) != newest.issued_at)
    owner_.OnRenewed(id_, newest);
  if (message.has_chunk()) return TakeChunk(message.chunk(), body);
  if (data_only_ && message.has_heartbeat() && body.empty()) return {};
  if (data_only_) return Error{ErrorCode::kInvalid, "a data connection carries only chunks"};
  if (!body.empty()) return Error{ErrorCode::kInvalid, "only a chunk may have a body"};
  owner_.OnMessage(id_, message);
  return {};
}

Status SiteConnection::TakeChunk(const proto::Chunk& chunk, Bytes& body) {
  if (!incoming_) return Error{ErrorCode::kInvalid, "a chunk came without credit"};
  inside_chunk_ = false;
  HW_TRY(incoming_->upload.Add(chunk, std::exchange(body, {})));
  AllowTime();
  if (chunk.last()) {
    read_by_ = Duration::max();
    Incoming done = *std::exchange(incoming_, std::nullopt);
    LimitFrames();
    done.on_uploaded(done.upload.Take());
  } else if (incoming_->on_progress) {
    incoming_->on_progress(incoming_->upload.Take());
  }
  return {};
}

void SiteConnection::OnIdle() {
  // Closing with unread frames resets the connection, which could take a refusal with it.
  if (finishing_ && !refused_) Drop("it was removed");
  while (!finishing_ && outgoing_ && queued() == 0) {
    if (!outgoing_->delivery.done()) {
      QueueChunk(*outgoing_);
    } else {
      std::exchange(outgoing_, std::nullopt)->on_sent();
    }
  }
}

void SiteConnection::QueueChunk(Outgoing& outgoing) {
  proto::ToSite message;
  const Blob body = outgoing.delivery.Next(*message.mutable_chunk());
  Queue({std::move(message), *body, body});
}

void SiteConnection::OnTick() {
  // On crowded cores, a tick may be far later than its period.
  const Instant last_tick = std::exchange(ticked_at_, Clock::now());
  const bool bytes_came = SinceDataArrived(descriptor_) < Clock::now() - last_tick + kKernelTick;
  // On a full link, TCP can starve the control connection while this one flows.
  if (data_only_ && std::exchange(was_uploading_, incoming_.has_value()) && bytes_came)
    owner_.OnHeard(id_);
  if (incoming_ && inside_chunk_ && bytes_came) {
    AllowTime();
    if (incoming_->on_progress) incoming_->on_progress({});
  }
  if (awake() > read_by_ || writing_for() > kStallSilences * silence_) {
    Drop("its transfer stalled");
  } else if (welcomed_ && !finishing_ && queued() <= 1) {
    proto::ToSite message;
    message.mutable_heartbeat();
    Queue({std::move(message)});
  }
}

}  // namespace headwater::regional
