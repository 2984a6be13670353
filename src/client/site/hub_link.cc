#include "client/site/hub_link.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <csignal>

#include "base/thread_name.h"
#include "client/site/exit.h"
#include "net/coroutines.h"

namespace headwater {
namespace {

constexpr Duration kDialTimeout = std::chrono::seconds(3);
constexpr Duration kProbeEvery = std::chrono::seconds(1);
// In units of T. After a longer gap between two refusals, the hub may have been paused or gone, and
// has had no time to find a dead namesake silent.
constexpr double kLongestGap = 0.25;

bool IsForGood(const Error& error) {
  return error.code == ErrorCode::kRefused || error.code == ErrorCode::kInvalid;
}

// A hub hangs up on one that it can't read, which would pass for an outage.
Status CheckHello(proto::Hello hello) {
  proto::FromSite frame;
  *frame.mutable_hello() = std::move(hello);
  if (frame.ByteSizeLong() > kMaxHeaderBytes) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("the list of tensors and this rank's parts of them takes {} bytes, and a "
                    "hub reads at most {}",
                    frame.ByteSizeLong(), kMaxHeaderBytes)};
  }
  if (proto::FromSite().ParseFromString(frame.SerializeAsString())) return {};
  return Error{ErrorCode::kInvalid, "the names of a site and of its tensors must be valid UTF-8"};
}

}  // namespace

HubLink::HubLink(TlsContext tls, AddressBook addresses, Handler& handler)
    : tls_(std::move(tls)),
      handler_(handler),
      dialer_(io_, tls_, std::move(addresses), kDialTimeout) {}

void HubLink::Start() {
  asio::co_spawn(io_, DialForEver(), Rethrow);
  asio::co_spawn(io_, ProbeWhileAdrift(), Rethrow);
  thread_ = std::thread([this] {
    NameThisThread("hub-link");
    // Signals belong to the program's own threads.
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    const auto run = [this] {
      io_.run();
      OPENSSL_thread_stop();  // The thread's end would do it, but an exit doesn't wait for that.
    };
    RunBeforeExit(run, [this] { io_.stop(); });
  });
}

void HubLink::Stop() {
  io_.stop();
  if (thread_.joinable()) thread_.join();
  if (connection_) connection_->End({ErrorCode::kCancelled, "the site has stopped"});
}

void HubLink::Send(proto::FromSite frame) {
  if (connection_) connection_->Send(std::move(frame));
}

void HubLink::SendHeartbeat() {
  if (connection_) connection_->SendHeartbeat();
}

void HubLink::SendChunks(std::shared_ptr<const CodedVector> vector) {
  if (connection_) connection_->SendChunks(std::move(vector));
}

void HubLink::SendPart(std::size_t part, std::shared_ptr<const CodedVector> vector,
                       const Range& runs) {
  if (connection_) connection_->SendPart(part, std::move(vector), runs);
}

void HubLink::DialAgain(std::string reason) {
  if (connection_) connection_->End({ErrorCode::kCancelled, std::move(reason)});
}

void HubLink::WakeReaders() {
  if (connection_) connection_->WakeReaders();
}

asio::awaitable<void> HubLink::DialForEver() {
  if (const Status hello = CheckHello(handler_.Hello()); !hello.ok()) {
    handler_.OnDisconnect(hello.error(), /*for_good=*/true);
    co_return;
  }
  asio::steady_timer pause(io_);
  for (;;) {
    HubDialer::Outcome dialed = co_await dialer_.Next();
    address_ = dialed.address;
    Error error;
    if (dialed.channel.ok()) {
      connection_ = std::make_shared<HubConnection>(dialer_, *std::move(dialed.channel), handler_);
      ++connections_;
      error = co_await connection_->Serve();
      connection_.reset();
      adrift_ = false;
    } else {
      error = dialed.channel.error();
    }
    handler_.OnDisconnect(error, IsForGood(error));
    if (IsForGood(error)) co_return;
    if (std::exchange(welcomed_, false)) co_await Wait(pause, AddressBook::kRedialAfter);
  }
}

asio::awaitable<void> HubLink::ProbeWhileAdrift() {
  asio::steady_timer pause(io_);
  for (std::size_t turn = 0;; ++turn) {
    co_await Wait(pause, kProbeEvery);
    const std::string& address = dialer_.book().address(turn % dialer_.book().size());
    if (adrift_ && address != address_) Spawn(io_.get_executor(), Probe(address));
  }
}

// Moves to the head at `address`, if there is one whose work the run counts.
asio::awaitable<void> HubLink::Probe(std::string address) {
  const Result<std::shared_ptr<Channel>> dialed =
      co_await Channel::Dial(tls_, address, kDialTimeout);
  if (!dialed.ok()) co_return;
  const std::shared_ptr<Channel>& channel = *dialed;
  asio::steady_timer limit(io_, kDialTimeout);
  limit.async_wait([channel](std::error_code /*cancelled*/) { channel->Close(); });
  proto::FromSite question;
  question.mutable_hello()->set_probe(true);
  proto::ToSite answer;
  Bytes body;
  Status status = co_await channel->Write(question, {});
  if (status.ok()) status = co_await channel->Read(answer, body);
  if (!status.ok() || !answer.has_adrift() || answer.adrift() || !adrift_) co_return;
  dialer_.book().Favour(address);
  connection_->End({ErrorCode::kUnavailable, "it was replaced by the head at " + address});
}

void HubLink::Learn(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  // A hub of one machine can't move, and may know itself only as 0.0.0.0.
  if (addresses.size() == 1) return;
  for (const std::string& address : addresses) dialer_.book().Learn(address);
}

void HubLink::OnWelcome(const proto::Welcome& welcome) {
  welcomed_ = true;
  name_in_use_.reset();
  dialer_.Found(address_);
  Learn(welcome.site_addresses());
}

Error HubLink::OnRedirect(const proto::Redirect& redirect) {
  Learn(redirect.site_addresses());
  dialer_.book().FavourMachine(redirect.head_address());
  return {ErrorCode::kCancelled, "it isn't the hub's head"};
}

Error HubLink::OnRefusal(const proto::Refusal& refusal) {
  if (refusal.name_in_use()) {
    const Instant now = Clock::now();
    if (!name_in_use_) name_in_use_ = {now, 0};
    const double gap_s = ToSeconds(now - std::exchange(name_in_use_->refused_at, now));
    name_in_use_->seconds += std::min(gap_s, kLongestGap * refusal.silence_s());
    if (name_in_use_->seconds < 2 * refusal.silence_s())
      return {ErrorCode::kUnavailable, refusal.reason()};
  }
  return {ErrorCode::kRefused, "the hub refused this site: " + refusal.reason()};
}

}  // namespace headwater
