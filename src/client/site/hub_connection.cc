#include "client/site/hub_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>

#include "base/try.h"
#include "net/arrivals.h"
#include "net/frame_loop.h"
#include "net/sending.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWelcomeWithin = 10s;
constexpr Duration kHeartbeatUntilWelcome = 250ms;
// A hub that refuses a site closes all its connections, and the reason comes on only one of them.
constexpr Duration kRefusalWithin = 100ms;
constexpr std::array<Duration, 4> kStripeRedials = {50ms, 100ms, 200ms, 400ms};
// The protocol has a few frames in flight at most, so more means that the hub has stopped reading.
constexpr std::size_t kMaxQueuedFrames = 256;
// In units of T. The head's heartbeats go on while a stripe's part of a model stands still.
constexpr int kStallSilences = 6;
constexpr double kMaxSilenceS = 86'400;
constexpr const char* kUnanswered =
    "it hung up without an answer, as it does while it lacks a stripe. If that lasts, check "
    "`headwater status`, and that this is its site_address, not its hub_address";

}  // namespace

struct HubConnection::Upload {
  std::shared_ptr<const CodedVector> vector;
  std::uint64_t bytes = 0;
  std::uint64_t done_bytes = 0;
};

class HubConnection::Lane final : public FrameLoop<proto::ToSite, proto::FromSite> {
 public:
  Lane(std::shared_ptr<HubConnection> hub, std::size_t part)
      : FrameLoop(hub->over_.get_executor()), hub_(std::move(hub)), part_(part) {}

  void Start(std::shared_ptr<Channel> channel) {
    descriptor_ = channel->socket().native_handle();
    FrameLoop::Start(std::move(channel));
  }

  void Send(proto::FromSite frame) {
    Queue({std::move(frame)});
    Bound();
  }

  void SendHeartbeat() {
    owes_heartbeat_ = true;
    Wake();
  }

  void Send(const std::shared_ptr<Upload>& upload, std::optional<Range> only = std::nullopt) {
    const CodedVector& codes = *upload->vector;
    const Range runs = only.value_or(codes.RunsIn(hub_->handler_.parts().values[part_]));
    // The control connection's messages must not wait, and would count as a part of its upload.
    if (part_ != 0) {
      LimitSending(socket(), hub_->pacer_.RateFor(codes.BytesOf(runs), codes.bytes()));
      busy_before_ = SendingOf(socket()).busy;
    }
    uploads_.push_back({upload, runs});
    Wake();
    Bound();
  }

  // Whether its part of the last upload is still on its way. Otherwise that has now been timed.
  bool StillUploads() {
    if (!busy_before_) return false;
    const Sending sending = SendingOf(socket());
    if (!uploads_.empty() || !sending.done) return true;
    const Duration took = sending.busy - *busy_before_ - sending.least_round_trip;
    hub_->upload_took_ = std::max(hub_->upload_took_, took);
    busy_before_.reset();
    return false;
  }

 private:
  struct UploadPart {
    std::shared_ptr<Upload> upload;
    Range runs_left;
  };

  [[nodiscard]] int socket() const {
    return descriptor_ < 0 ? -1 : channel().socket().native_handle();
  }

  Duration quiet_for() {
    return closed() ? silent_for() : std::min(silent_for(), SinceDataArrived(descriptor_));
  }

  void Bound() {
    if (queued() + uploads_.size() <= kMaxQueuedFrames) return;
    hub_->End({ErrorCode::kUnavailable, "the hub has stopped reading"});
  }

  bool Takes(const proto::ToSite& frame) override {
    return !frame.has_model() || hub_->handler_.TakesModel(part_);
  }

  Status OnFrame(const proto::ToSite& frame, Bytes& body) override {
    hub_->answered_ = true;
    if (Status taken = hub_->OnFrame(part_, frame, body); !taken.ok()) hub_->End(taken.error());
    return {};
  }

  void OnIdle() override {
    if (std::exchange(owes_heartbeat_, false)) {
      proto::FromSite frame;
      *frame.mutable_heartbeat() = part_ == 0 ? hub_->handler_.Heartbeat() : proto::Heartbeat();
      owes_heartbeat_ = frame.heartbeat().claim().more();
      Queue({std::move(frame)});
    }
    if (uploads_.empty()) return;
    UploadPart& next = uploads_.front();
    Frame frame{.owner = next.upload};
    frame.body = next.upload->vector->TakeChunk(next.runs_left, *frame.header.mutable_chunk());
    Queue(std::move(frame));
  }

  asio::awaitable<void> OnWritten(const Frame& frame) override {
    if (!frame.header.has_chunk()) co_return;
    Upload& upload = *uploads_.front().upload;
    upload.done_bytes += frame.body.size();
    hub_->handler_.OnSent(upload.done_bytes, upload.bytes);
    if (frame.header.chunk().last()) uploads_.pop_front();
    // A socket that never fills would keep the other parts, and the heartbeats, waiting.
    co_await asio::post(executor(), asio::use_awaitable);
  }

  // A firewall would forget a stripe's connection while the site pauses, as for an evaluation.
  void OnTick() override {
    const auto silent = [this](const auto& lane) { return lane->quiet_for() > hub_->silence_; };
    if (part_ == 0 || !hub_->handler_.TakesModel(part_)) idle_at_ = awake();
    if (part_ == 0 && std::ranges::all_of(hub_->lanes_, silent)) {
      hub_->End({ErrorCode::kUnavailable, "the hub has gone silent"});
    } else if (std::min(awake() - idle_at_, quiet_for()) > kStallSilences * hub_->silence_) {
      Close({ErrorCode::kUnavailable, "its part of a model has stalled"});
    } else if (part_ == 0 ||
               (!StillUploads() && queued() == 0 && silent_for() > hub_->silence_ / 4)) {
      SendHeartbeat();
    }
  }

  void OnClosed(const Error& cause) override { hub_->OnLost(part_, cause); }

  const std::shared_ptr<HubConnection> hub_;
  const std::size_t part_;
  std::deque<UploadPart> uploads_;
  bool owes_heartbeat_ = false;
  int descriptor_ = -1;
  std::optional<Duration> busy_before_;  // As in Sending, until the last upload has been timed.
  Duration idle_at_{};                   // When it last owed no part of a model.
};

HubConnection::HubConnection(HubDialer& dialer, std::shared_ptr<Channel> control, Handler& handler)
    : dialer_(dialer),
      handler_(handler),
      control_(std::move(control)),
      over_(control_->executor(), Instant::max()),
      silence_(kWelcomeWithin) {}

asio::awaitable<Error> HubConnection::Serve() {
  proto::FromSite frame;
  *frame.mutable_hello() = handler_.Hello();
  Lane& control = *lanes_.emplace_back(std::make_shared<Lane>(shared_from_this(), 0));
  control.Send(std::move(frame));
  control.SetTick(kHeartbeatUntilWelcome);
  control.Start(control_);
  co_await Wait(over_);
  co_return ended_.value();
}

void HubConnection::End(Error reason) {
  if (ended_) return;
  ended_ = std::move(reason);
  over_.cancel();
  for (const std::shared_ptr<Lane>& lane : std::exchange(lanes_, {})) lane->Close(*ended_);
}

void HubConnection::Send(proto::FromSite frame) {
  if (!ended_) lanes_.front()->Send(std::move(frame));
}

void HubConnection::SendHeartbeat() {
  if (!ended_) lanes_.front()->SendHeartbeat();
}

void HubConnection::SendChunks(std::shared_ptr<const CodedVector> vector) {
  if (std::ranges::none_of(lanes_, &Lane::StillUploads))
    pacer_.OnUploaded(upload_bytes_, upload_took_);
  upload_took_ = {};
  upload_bytes_ = vector->bytes();
  const auto upload = std::make_shared<Upload>(Upload{std::move(vector), upload_bytes_});
  // A lane may end them all.
  for (const std::shared_ptr<Lane>& lane : std::vector(lanes_)) lane->Send(upload);
}

void HubConnection::SendPart(std::size_t part, std::shared_ptr<const CodedVector> vector,
                             const Range& runs) {
  if (ended_) return;
  std::shared_ptr<Upload> upload = asked_for_.lock();
  if (!upload || upload->vector != vector) {
    asked_for_ = upload = std::make_shared<Upload>(Upload{std::move(vector)});
  }
  upload->bytes += upload->vector->BytesOf(runs);
  std::shared_ptr(lanes_[part])->Send(upload, runs);
}

void HubConnection::WakeReaders() {
  for (const std::shared_ptr<Lane>& lane : lanes_) lane->Wake();
}

void HubConnection::Attach(const proto::Welcome& welcome) {
  addresses_.assign(welcome.stripe_addresses().begin(), welcome.stripe_addresses().end());
  const std::vector<StripeId>& stripes = handler_.parts().stripes;
  undialed_ = stripes.size() - 1;
  if (undialed_ == 0) handler_.OnConnected();
  for (std::size_t part = 1; part < stripes.size(); ++part) {
    const auto lane = lanes_.emplace_back(std::make_shared<Lane>(shared_from_this(), part));
    proto::FromSite frame;
    proto::Attach& attach = *frame.mutable_attach();
    attach.set_hub_nonce(welcome.hub_nonce());
    attach.set_stripe(stripes[part]);
    attach.set_ticket(welcome.ticket());
    lane->Send(std::move(frame));
    Spawn(over_.get_executor(), Dial(lane, addresses_.at(stripes[part])));
  }
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    lane->SetTick(FromSeconds(welcome.heartbeat_s()));
  }
}

asio::awaitable<void> HubConnection::Dial(std::shared_ptr<Lane> lane, std::string machine) {
  // The hub hangs up after T, and that wouldn't say which stripe is out of reach.
  const Instant deadline = Clock::now() + silence_ * 9 / 10;
  Result<std::shared_ptr<Channel>> channel =
      co_await dialer_.DialMachine(machine, deadline - Clock::now());
  // Giving up would make every rank of the site dial all its connections again.
  asio::steady_timer timer(over_.get_executor());
  for (const Duration pause : kStripeRedials) {
    if (channel.ok() || channel.error().code != ErrorCode::kUnavailable) break;
    co_await Wait(timer, pause);
    if (ended_ || Clock::now() >= deadline) break;
    channel = co_await dialer_.DialMachine(machine, deadline - Clock::now());
  }
  if (channel.ok()) {
    lane->Start(*channel);
    if (--undialed_ == 0 && !ended_) handler_.OnConnected();
  } else {
    lane->Close(channel.error());
  }
}

void HubConnection::OnLost(std::size_t part, const Error& cause) {
  if (ended_) return;
  if (part == 0) return End({ErrorCode::kUnavailable, answered_ ? cause.message : kUnanswered});
  const StripeId stripe = handler_.parts().stripes[part];
  Spawn(over_.get_executor(),
        EndSoon(shared_from_this(),
                {ErrorCode::kUnavailable, fmt::format("its stripe {} at {}: {}", stripe,
                                                      addresses_[stripe], cause.message)}));
}

asio::awaitable<void> HubConnection::EndSoon(std::shared_ptr<HubConnection> /*self*/,
                                             Error reason) {
  asio::steady_timer pause(over_.get_executor());
  co_await Wait(pause, kRefusalWithin);
  End(std::move(reason));
}

Status HubConnection::OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body) {
  if (part != 0 && !frame.has_model() && !frame.has_chunk() && !frame.has_ask()) {
    return Error{ErrorCode::kCorrupt, "a stripe sent what only the head may"};
  }
  const proto::Welcome& welcome = frame.welcome();
  if (frame.has_welcome() &&
      !(0 < welcome.heartbeat_s() && welcome.heartbeat_s() < welcome.silence_s() &&
        welcome.silence_s() <= kMaxSilenceS)) {
    return Error{ErrorCode::kCorrupt, "the hub sent impossible timeouts"};
  }
  HW_TRY(handler_.OnFrame(part, frame, body));
  if (frame.has_welcome() && !ended_) {
    silence_ = FromSeconds(welcome.silence_s());
    Attach(welcome);
  } else if (frame.has_model() || frame.chunk().last()) {
    WakeReaders();
  }
  return {};
}

}  // namespace headwater
