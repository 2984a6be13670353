#include "hub/machines/peer_link.h"

#include <fmt/format.h>

#include "net/arrivals.h"
#include "net/sending.h"

namespace headwater {
namespace {

constexpr std::size_t kMaxRefusalBytes = 1000;
constexpr Duration kTick = std::chrono::milliseconds(100);

Error Overflow() {
  return {ErrorCode::kUnavailable,
          fmt::format("over {} MiB of messages wait on it", PeerLink::kMaxQueuedBytes >> 20)};
}

}  // namespace

PeerLink::PeerLink(asio::io_context& io, const TlsContext& tls, Duration silence)
    : FrameLoop(io.get_executor()), tls_(tls), silence_(silence) {}

std::shared_ptr<PeerLink> PeerLink::Dial(asio::io_context& io, const TlsContext& tls,
                                         const std::string& address, Duration silence) {
  std::shared_ptr<PeerLink> link(new PeerLink(io, tls, silence));
  asio::co_spawn(io, link->Connect(link, address), asio::detached);
  return link;
}

std::shared_ptr<PeerLink> PeerLink::Accept(asio::io_context& io, const TlsContext& tls,
                                           std::shared_ptr<Channel> channel, Duration silence) {
  std::shared_ptr<PeerLink> link(new PeerLink(io, tls, silence));
  asio::post(io, [link, channel = std::move(channel)] { link->Begin(channel); });
  return link;
}

asio::awaitable<void> PeerLink::Connect(std::shared_ptr<FrameLoop> /*self*/, std::string address) {
  const auto channel = co_await Channel::DialAsHub(tls_, std::move(address), silence_);
  if (channel.ok()) {
    Begin(*channel);
  } else {
    // A stranger at that address has not refused this machine's cluster file.
    End({ErrorCode::kUnavailable, channel.error().message});
  }
}

void PeerLink::Begin(std::shared_ptr<Channel> channel) {
  const Identity& peer = channel->peer();
  if (peer.role != Role::kHub || peer.region != tls_.identity().region) {
    End({ErrorCode::kInvalid,
         fmt::format("it has the credential of {}; a peer_address is only for the "
                     "machines of its own region's hub",
                     peer.Holder())});
  }
  if (ended()) return channel->Close();
  SetTick(kTick);
  Start(std::move(channel));
}

void PeerLink::Send(const proto::PeerFrame& frame) {
  if (ended()) return;
  const auto body = std::make_shared<const std::string>(frame.SerializeAsString());
  if ((outbox_bytes_ += sizeof(Frame) + body->size()) > kMaxQueuedBytes) return End(Overflow());
  Post([this, body, refuses = frame.has_refusal()] {
    // The other side closes when it has read a refusal. More frames could reset the connection.
    if (!std::exchange(refused_, refused_ || refuses)) QueuePieces(body);
  });
}

void PeerLink::QueuePieces(const std::shared_ptr<const std::string>& body) {
  sent_at_ = Clock::now();
  proto::PeerPiece header;
  ByteView rest = AsBytes(*body);
  do {
    const ByteView piece = rest.first(std::min(rest.size(), kMaxBodyBytes));
    rest = rest.subspan(piece.size());
    header.set_more(!rest.empty());
    Queue({header, piece, body});
  } while (!rest.empty());
}

asio::awaitable<void> PeerLink::OnWritten(const Frame& frame) {
  outbox_bytes_ -= frame.body.size() + (frame.header.more() ? 0 : sizeof(Frame));
  co_return;
}

void PeerLink::Refuse(const std::string& cause) {
  proto::PeerFrame frame;
  frame.set_refusal(cause);
  Send(frame);
}

void PeerLink::End(const Error& cause) {
  {
    const std::scoped_lock lock(ended_mutex_);
    if (ended_) return;
    ended_ = cause;
  }
  Post([this, cause] { Close(cause); });
}

std::optional<Error> PeerLink::ended() const {
  const std::scoped_lock lock(ended_mutex_);
  return ended_;
}

Status PeerLink::OnFrame(const proto::PeerPiece& header, Bytes& piece) {
  arriving_ += TextOf(piece);
  if (arriving_.size() > kMaxQueuedBytes) return Overflow();
  if (header.more()) return {};
  Parcel parcel{.bytes = sizeof(Parcel) + arriving_.size()};
  if (!parcel.frame.ParseFromString(std::exchange(arriving_, {}))) {
    return Error{ErrorCode::kInvalid, "a message is malformed"};
  }
  if (parcel.frame.has_refusal()) {
    End({ErrorCode::kRefused, parcel.frame.refusal().substr(0, kMaxRefusalBytes)});
  } else if (parcel.frame.kind_case() != proto::PeerFrame::KIND_NOT_SET) {
    Deliver(std::move(parcel));
  }
  return {};
}

void PeerLink::Yield() {
  Post([this] { pace_ = YieldingPace(); });
}

void PeerLink::Pace() {
  if (!pace_) return;
  const int socket = channel().socket().native_handle();
  const Sending sending = SendingOf(socket);
  const Instant now = Clock::now();
  const double seconds = ToSeconds(std::max(kTick, now - std::exchange(paced_at_, now)));
  const auto bytes = static_cast<double>(sending.acknowledged_bytes - acknowledged_bytes_);
  acknowledged_bytes_ = sending.acknowledged_bytes;
  if (sending.done) return;
  LimitSending(socket,
               pace_->Follow(bytes / seconds, sending.round_trip - sending.least_round_trip));
}

void PeerLink::OnTick() {
  Pace();
  // One frame may take longer than that.
  if (const Duration patience = patience_;
      silent_for() > patience && SinceDataArrived(channel().socket().native_handle()) > patience) {
    End({ErrorCode::kUnavailable, fmt::format("it was silent for {} s", ToSeconds(patience))});
  } else if (queued() == 0 && !refused_ && Clock::now() - sent_at_ >= heartbeat_.load()) {
    Send({});
  }
}

void PeerLink::Receive(Receiver receiver) {
  {
    const std::scoped_lock lock(receiver_mutex_);
    receiver_ = std::move(receiver);
  }
  Post([this] { Deliver(std::nullopt); });
}

std::optional<proto::PeerFrame> PeerLink::Next() {
  const std::scoped_lock lock(receiver_mutex_);
  if (inbox_.empty()) return std::nullopt;
  inbox_bytes_ -= inbox_.front().bytes;
  proto::PeerFrame frame = std::move(inbox_.front().frame);
  inbox_.pop_front();
  return frame;
}

void PeerLink::Deliver(std::optional<Parcel> arrived) {
  const std::scoped_lock lock(receiver_mutex_);
  if (arrived) {
    inbox_bytes_ += arrived->bytes;
    inbox_.push_back(*std::move(arrived));
  }
  if (inbox_bytes_ > kMaxQueuedBytes) End(Overflow());
  for (; receiver_ && !inbox_.empty() && !ended(); inbox_.pop_front()) {
    Parcel& parcel = inbox_.front();
    inbox_bytes_ -= parcel.bytes;
    if (const Status taken = receiver_(std::move(parcel.frame)); !taken.ok()) {
      End(taken.error());
    }
  }
}

}  // namespace headwater
