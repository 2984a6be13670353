// How a TlsChannel comes to trust its peer, and stops.
#include <fmt/format.h>
#include <openssl/err.h>

#include <array>

#include "base/check.h"
#include "base/printable.h"
#include "base/try.h"
#include "net/descriptors.h"
#include "net/tls_channel.h"

namespace headwater {
namespace {

// In TLS 1.3 a dialer's handshake ends before its certificate is judged, so the listener sends one
// of these bytes. All but the first are followed by a 16-bit length and a text: the reason, or for
// the last, Channel::machine.
constexpr std::byte kAccepted{1};
constexpr std::byte kRefused{2};
constexpr std::byte kNotNow{3};
constexpr std::byte kAcceptedBy{4};
// This may come first, with TlsContext::branch as its text.
constexpr std::byte kOfBranch{5};

// Ours take about 1.3 KiB.
constexpr std::uint64_t kMaxHandshakeBytes = std::uint64_t{16} << 10;

constexpr std::string_view kProofLabel = "EXPORTER-headwater-renewal";
constexpr Duration kRefreshGap = std::chrono::seconds(2);

Bytes WithText(std::byte kind, ByteView text) {
  Bytes verdict{kind, static_cast<std::byte>(text.size()),
                static_cast<std::byte>(text.size() >> 8U)};
  verdict.insert(verdict.end(), text.begin(), text.end());
  return verdict;
}

Bytes VerdictOf(const Status& status, const std::string& machine) {
  if (status.ok())
    return machine.empty() ? Bytes{kAccepted} : WithText(kAcceptedBy, AsBytes(machine));
  const Error& error = status.error();
  return WithText(error.code == ErrorCode::kRefused ? kRefused : kNotNow, AsBytes(error.message));
}

}  // namespace

void TlsChannel::LimitHandshake(Duration timeout) {
  deadline_.expires_after(timeout);
  deadline_.async_wait([weak = weak_from_this()](std::error_code cancelled) {
    const auto self = weak.lock();
    if (!cancelled && self && !self->established_) {
      // A reset, so that a paused listener doesn't answer every attempt when it wakes.
      std::error_code ignored;
      self->socket_.set_option(asio::socket_base::linger(true, 0), ignored);
      self->Fail({ErrorCode::kUnavailable, "no answer in time"});
    }
  });
}

asio::awaitable<Status> TlsChannel::Call(std::string_view protocol, Packets packets) {
  offered_ = protocol;
  const std::string offer = std::string(1, static_cast<char>(protocol.size())).append(protocol);
  HW_CHECK(SSL_set_alpn_protos(ssl_.get(), Unsigned(offer), offer.size()) == 0);
  SSL_set_connect_state(ssl_.get());
  Status status = co_await Negotiate();
  std::string branch;
  if (status.ok()) SendProbe(packets);
  if (status.ok()) status = co_await HearVerdict(branch);
  // The run's own hub may yet answer at another address.
  if ((status.ok() || !branch.empty()) && protocol != kHubProtocol &&
      tls_.branch().value_or(branch) != branch) {
    status = Error{ErrorCode::kUnavailable, std::string(kOtherBranch)};
  }
  if (!status.ok()) co_return Fail(status.error());
  if (peer_->role != Role::kHub) {
    co_return Fail({ErrorCode::kRefused,
                    fmt::format("it has the credential of {}, not a hub's", peer_->Holder())});
  }
  if (const std::string& region = tls_.expected_region();
      !region.empty() && peer_->region != region) {
    co_return Fail({ErrorCode::kUnavailable,
                    fmt::format("it is {}, and isn't this region's hub; check the cluster file",
                                peer_->Holder())});
  }
  // The hub's operator can cure this, so its sites must not give up.
  status = JudgePeer();
  if (!status.ok()) co_return Fail({ErrorCode::kUnavailable, status.error().message});
  status = co_await HearProbe();
  if (!status.ok()) co_return status;
  Establish();
  co_return Status();
}

asio::awaitable<Status> TlsChannel::Answer(SiteQuotas quotas, std::string machine) {
  // OpenSSL sets its buffers aside at its first call, and a silent peer gets none.
  if (!failure_) co_await Wait(asio::socket_base::wait_read);
  spoke_ = true;
  SSL_set_accept_state(ssl_.get());
  Status status = co_await Negotiate();
  if (!status.ok()) co_return Fail(status.error());
  status = Admit(quotas);
  if (const std::string branch = tls_.branch().value_or("");
      !branch.empty() && protocol() != kHubProtocol) {
    Encrypt(WithText(kOfBranch, AsBytes(branch)));
  }
  Encrypt(VerdictOf(status, machine));
  Status flushed = co_await Flush(Packets::kSmall);
  if (!status.ok()) co_return Fail({ErrorCode::kRefused, status.error().message});
  if (flushed.ok()) flushed = co_await AnswerProbe();
  if (flushed.ok()) Establish();
  co_return flushed;
}

asio::awaitable<Status> TlsChannel::Negotiate() {
  std::error_code error;
  socket_.non_blocking(true, error);
  if (!error) socket_.set_option(asio::ip::tcp::no_delay(true), error);
  if (error) co_return Fail(Lost(error.value()));
  BIO* source = intake_.Open(socket_.native_handle());
  SSL_set0_rbio(ssl_.get(), source);

  while (!failure_) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    const Status progress = result == 1 ? Status() : Diagnose(result);
    // After a refusal, this sends the alert.
    const Status flushed = co_await Flush(Packets::kSmall);
    if (!progress.ok()) co_return progress;
    if (!flushed.ok()) co_return flushed;
    if (result == 1) co_return IdentifyPeer();
    if (BIO_number_read(source) > kMaxHandshakeBytes) {
      co_return Error{
          SSL_is_server(ssl_.get()) != 0 ? ErrorCode::kRefused : ErrorCode::kUnavailable,
          "its TLS handshake is too long to be Headwater's"};
    }
    co_await Wait(asio::socket_base::wait_read);
  }
  co_return *failure_;
}

std::string_view TlsChannel::protocol() const {
  const unsigned char* name = nullptr;
  unsigned int size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &name, &size);
  return {reinterpret_cast<const char*>(name), size};
}

Status TlsChannel::IdentifyPeer() {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (protocol().empty() || certificate == nullptr) {
    return Error{ErrorCode::kRefused, "the peer doesn't speak Headwater's protocol"};
  }
  auto identity = IdentityOf(*certificate);
  HW_TRY(identity);
  peer_ = peer_credential_ = std::make_shared<const Identity>(*std::move(identity));
  auto own = IdentityOf(*SSL_get_certificate(ssl_.get()));
  HW_TRY(own);
  own_credential_ = *std::move(own);
  judged_revision_ = tls_.revision();  // Before the peer is judged, so that none is missed.
  return {};
}

// A revoked hub is still handed the list, since only it can tell its sites.
Status TlsChannel::JudgePeer() const {
  const bool hands_list = protocol() == kRevocationsProtocol && SSL_is_server(ssl_.get()) == 0;
  return hands_list && tls_.IsRevoked(*peer_credential_) ? Status()
                                                         : tls_.JudgeConnected(*peer_credential_);
}

Status TlsChannel::Admit(const SiteQuotas& quotas) {
  HW_TRY(tls_.JudgeConnected(*peer_));
  const bool swaps = protocol() == kRevocationsProtocol;
  if (!swaps && protocol() != kSiteProtocol && protocol() != kHubProtocol) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("{}: the caller {}, and the hub {} and {}; see upgrades.md", kOtherProtocol,
                    Printable(protocol(), ""), kSiteProtocol, kHubProtocol)};
  }
  if (!quotas.closed.empty() && !swaps) {
    return Error{ErrorCode::kUnavailable, quotas.closed};
  }
  if (peer_->role == Role::kOperator && !swaps) return tls_.AdmitsOperator();
  if (MayOperate(*peer_)) return {};
  if (protocol() != kSiteProtocol) {
    return Error{ErrorCode::kRefused, kOnlyOperators};
  }
  HW_TRY(tls_.AdmitsSites());
  if (IsReserved(socket_.native_handle())) {
    return Error{ErrorCode::kUnavailable, NoteDescriptorShortage()};
  }
  header_quota_ = quotas.header_bytes;
  place_ = quotas.connections->Take(peer_->Holder(), 1, kMaxConnectionsOfNamedSite);
  if (place_) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("too many connections for {}: a hub takes {} from one site, and "
                           "{} from all sites",
                           peer_->Holder(), kMaxConnectionsOfNamedSite, kMaxSiteConnections)};
}

asio::awaitable<Status> TlsChannel::HearVerdict(std::string& branch) {
  std::array<std::byte, 1> verdict{};
  Status status = co_await Receive(verdict);
  if (!status.ok() || verdict[0] == kAccepted) co_return status;
  std::uint16_t size = 0;
  status = co_await Receive(std::as_writable_bytes(std::span(&size, 1)));
  std::string text(size, '\0');
  if (status.ok()) status = co_await Receive(std::as_writable_bytes(std::span(text)));
  if (!status.ok()) co_return status;
  if (verdict[0] == kOfBranch && branch.empty() && !text.empty()) {
    branch = std::move(text);
    co_return co_await HearVerdict(branch);
  }
  if (verdict[0] == kAcceptedBy) {
    machine_ = std::move(text);
    co_return status;
  }
  co_return Error{verdict[0] == kNotNow ? ErrorCode::kUnavailable : ErrorCode::kRefused, text};
}

void TlsChannel::Establish() {
  established_ = true;
  deadline_.cancel();
  peer_credential_ = tls_.Meet(*peer_);
  if (protocol() != kRevocationsProtocol) tls_.NoteLink(*peer_);
  intake_.ReadAhead(kBatchBytes);  // Only now, so that a stranger can't fill the buffer.
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
}

void TlsChannel::CheckPeer() {
  const std::uint64_t revision = tls_.revision();
  if (revision == judged_revision_ && WallNow() <= peer_credential_->expires_at) return;
  judged_revision_ = revision;
  // Not kRefused: the peer may come straight back with a renewed credential, or else hears why not.
  const Status status = JudgePeer();
  if (!status.ok()) Fail({ErrorCode::kUnavailable, status.error().message});
}

std::string TlsChannel::Challenge(bool of_listener) const {
  std::array<unsigned char, 32> secret{};
  HW_CHECK(SSL_export_keying_material(ssl_.get(), secret.data(), secret.size(), kProofLabel.data(),
                                      kProofLabel.size(), nullptr, 0, 0) == 1);
  return fmt::format("headwater renewal by the {}\n{:02x}", of_listener ? "listener" : "dialer",
                     fmt::join(secret, ""));
}

std::optional<std::string> TlsChannel::TakeDueProof() {
  if (failure_) return std::nullopt;
  // A hub watches its file. Others look only once their hub warns of the old one, since a disk that
  // hangs would silence them.
  if (own_credential_.role != Role::kHub &&
      own_credential_.expires_at < WallNow() + kExpiryWarning && Clock::now() >= refresh_at_) {
    refresh_at_ = Clock::now() + kRefreshGap;
    std::ignore = tls_.Refresh();
  }
  const std::uint64_t revision = tls_.revision();
  if (std::exchange(proved_revision_, revision) == revision) return std::nullopt;
  Identity own = tls_.identity();
  if (own.issued_at == own_credential_.issued_at) return std::nullopt;
  own_credential_ = std::move(own);
  auto proof = tls_.Prove(Challenge(SSL_is_server(ssl_.get()) != 0));
  return proof.ok() ? std::optional(*std::move(proof)) : std::nullopt;
}

std::optional<std::string> TlsChannel::TakeDueRevocations() {
  if (failure_ || MayOperate(*peer_)) return std::nullopt;
  const std::uint64_t revision = tls_.revision();
  if (std::exchange(told_revision_, revision) == revision) return std::nullopt;
  std::string list = tls_.revoked_hubs();
  const std::size_t hash = std::hash<std::string>()(list);
  if (list.empty() || std::exchange(told_hash_, hash) == hash) return std::nullopt;
  return list;
}

asio::awaitable<Status> TlsChannel::HearNews(bool is_proof, std::size_t bytes) {
  std::string news(bytes, '\0');
  Status received = co_await Receive(std::as_writable_bytes(std::span(news)));
  if (!received.ok()) co_return received;
  if (is_proof) co_return HearProof(news);
  tls_.LearnRevokedHubs(news);
  co_return Status();
}

Status TlsChannel::HearProof(const std::string& proof) {
  auto renewed = tls_.CheckProof(proof, Challenge(SSL_is_server(ssl_.get()) == 0));
  if (!renewed.ok()) return Fail(renewed.error());
  if (renewed->Holder() != peer_->Holder()) {
    return Fail({ErrorCode::kInvalid, "its new credential is of " + renewed->Holder()});
  }
  // A file that was put back by mistake takes nothing from the connection.
  if (tls_.Judge(*renewed).ok()) peer_credential_ = tls_.Meet(*std::move(renewed));
  return {};
}

}  // namespace headwater
