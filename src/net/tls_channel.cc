#include "net/tls_channel.h"

#include <openssl/err.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "net/protocols.h"
#include "net/revocations.h"

namespace headwater {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// A busy connection lets the others on its thread run after this much.
constexpr std::size_t kYieldBytes = std::size_t{1} << 20;
// A site's header that is larger than this comes out of its Listener's quota.
constexpr std::size_t kFreeHeaderBytes = std::size_t{16} << 10;
// A reader that lacks so much of a frame sleeps until that has come, and not only its next packet.
constexpr std::size_t kLeastLongWaitBytes = 2 * kRecordBytes;
constexpr std::size_t kMostWaitBytes = 16 * kRecordBytes;
constexpr Duration kQuotaRetry = std::chrono::milliseconds(10);

struct Prefix {
  std::uint32_t header_bytes;
  std::uint32_t body_bytes;
};
// In place of a header's size. The body is then the proof of a renewed credential, or the list of
// revoked hubs.
constexpr std::uint32_t kProofMark = UINT32_MAX;
constexpr std::uint32_t kRevokedMark = UINT32_MAX - 1;
constexpr std::size_t kMaxProofBytes = std::size_t{8} << 10;
static_assert(std::endian::native == std::endian::little);

const BIO_METHOD* AppendToBytes() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "bytes");
    BIO_meth_set_write(made, [](BIO* bio, const char* data, int size) {
      auto& bytes = *static_cast<Bytes*>(BIO_get_data(bio));
      bytes.resize(bytes.size() + size);
      std::memcpy(bytes.data() + bytes.size() - size, data, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return made;
  }();
  return method;
}

Error Oversized(std::size_t header_bytes, std::size_t body_bytes) {
  return {ErrorCode::kInvalid, "oversized frame: a header of " + std::to_string(header_bytes) +
                                   " bytes and a body of " + std::to_string(body_bytes)};
}

// Ours of the peer's, or the peer's of ours.
bool IsCertificateFailure(int reason) {
  constexpr std::array kReasons{SSL_R_CERTIFICATE_VERIFY_FAILED,
                                SSL_R_SSLV3_ALERT_BAD_CERTIFICATE,
                                SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED,
                                SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED,
                                SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN,
                                SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE,
                                SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED,
                                SSL_R_TLSV1_ALERT_DECRYPT_ERROR,
                                SSL_R_TLSV1_ALERT_UNKNOWN_CA};
  return std::ranges::find(kReasons, reason) != kReasons.end();
}

// The socket polls as readable once it holds this much. Older kernels would wait for ever for more
// than the socket's window takes.
void WakeAt(asio::ip::tcp::socket& socket, std::size_t bytes) {
  std::error_code ignored;  // A closed socket fails its next read.
  asio::socket_base::receive_buffer_size buffer;
  if (bytes > 1) socket.get_option(buffer, ignored);
  const int most = std::max(1, buffer.value() / 4);
  socket.set_option(
      asio::socket_base::receive_low_watermark(std::min(static_cast<int>(bytes), most)), ignored);
}

// Keeps a rare large header from pinning its memory.
void Trim(Bytes& buffer) {
  if (buffer.capacity() > 2 * kRecordBytes) buffer = Bytes();
}

}  // namespace

Error TlsChannel::Lost(int error_number) {
  return {ErrorCode::kUnavailable, error_number == 0
                                       ? "the peer closed the connection"
                                       : std::generic_category().message(error_number)};
}

TlsChannel::TlsChannel(TlsContext tls, asio::ip::tcp::socket socket)
    : tls_(std::move(tls)),
      socket_(std::move(socket)),
      deadline_(socket_.get_executor()),
      ssl_(SSL_new(tls_.native().get())) {
  BIO* sink = BIO_new(AppendToBytes());
  HW_CHECK(ssl_ != nullptr && sink != nullptr);
  BIO_set_data(sink, &ciphertext_);
  BIO_set_init(sink, 1);
  SSL_set0_wbio(ssl_.get(), sink);
}

asio::awaitable<Status> TlsChannel::Read(google::protobuf::MessageLite& header, Bytes& body) {
  const auto self = shared_from_this();
  const Status status = co_await ReadHeader(header);
  if (!status.ok()) co_return status;
  co_return co_await ReadBody(body);
}

asio::awaitable<Status> TlsChannel::ReadHeader(google::protobuf::MessageLite& header) {
  const auto self = shared_from_this();
  if (!failure_ && intake_.drained() && SSL_has_pending(ssl_.get()) == 0) {
    bytes_since_yield_ = 0;
    co_await Wait(asio::socket_base::wait_read);  // A read would most likely find nothing.
  } else if (bytes_since_yield_ >= kYieldBytes) {
    bytes_since_yield_ = 0;
    co_await asio::post(socket_.get_executor(), asio::use_awaitable);
  }
  std::array<std::byte, sizeof(Prefix)> prefix_bytes{};
  Status status;
  Prefix prefix{};
  for (bool is_news = true; is_news;) {
    status = co_await Receive(prefix_bytes);
    prefix = std::bit_cast<Prefix>(prefix_bytes);
    const bool is_proof = prefix.header_bytes == kProofMark && prefix.body_bytes <= kMaxProofBytes;
    is_news = is_proof || (prefix.header_bytes == kRevokedMark && peer_->role == Role::kHub &&
                           prefix.body_bytes <= Revocations::kMaxTextBytes);
    if (status.ok() && is_news) status = co_await HearNews(is_proof, prefix.body_bytes);
    if (!status.ok()) co_return status;
  }
  if (prefix.header_bytes > most_header_bytes_ || prefix.body_bytes > most_body_bytes_) {
    co_return Fail(Oversized(prefix.header_bytes, prefix.body_bytes));
  }
  CheckPeer();
  OfferDueNews();
  body_bytes_ = prefix.body_bytes;
  co_return co_await ReceiveHeader(header, prefix.header_bytes);
}

asio::awaitable<Status> TlsChannel::ReadBody(Bytes& body) {
  const auto self = shared_from_this();
  body.clear();  // So that growing it copies nothing.
  body.resize(std::exchange(body_bytes_, 0));
  co_return co_await Receive(body);
}

asio::awaitable<Status> TlsChannel::ReceiveHeader(google::protobuf::MessageLite& header,
                                                  std::size_t bytes) {
  Quota::Lease lease;
  while (header_quota_ && bytes > kFreeHeaderBytes && !failure_) {
    lease = header_quota_->Take(peer_->Holder(), bytes, kMaxHeaderBytes);
    if (lease) break;
    std::error_code cancelled;
    deadline_.expires_after(kQuotaRetry);
    co_await deadline_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  }
  if (failure_) co_return *failure_;
  header_in_.resize(bytes);
  Status status = co_await Receive(header_in_);
  if (status.ok() && !header.ParseFromArray(header_in_.data(), static_cast<int>(bytes))) {
    status = Fail({ErrorCode::kInvalid, "malformed frame: not a " + header.GetTypeName()});
  }
  Trim(header_in_);
  co_return status;
}

void TlsChannel::LimitFrames(std::size_t header_bytes, std::size_t body_bytes) {
  most_header_bytes_ = std::min(header_bytes, kMaxHeaderBytes);
  most_body_bytes_ = std::min(body_bytes, kMaxBodyBytes);
}

asio::awaitable<Status> TlsChannel::Receive(std::span<std::byte> into) {
  while (!failure_ && !into.empty()) {
    std::size_t got = 0;
    // The host process may have left errors of its own on this thread.
    if (ERR_peek_error() != 0) ERR_clear_error();
    if (SSL_read_ex(ssl_.get(), into.data(), into.size(), &got) == 1) {
      into = into.subspan(got);
      bytes_since_yield_ += got;
      continue;
    }
    if (const Status progress = Diagnose(0); !progress.ok()) co_return Fail(progress.error());
    bytes_since_yield_ = 0;
    // OpenSSL may hold most of a record already.
    const bool is_long = into.size() > kLeastLongWaitBytes;
    if (is_long) WakeAt(socket_, std::min(into.size() - kRecordBytes, kMostWaitBytes));
    co_await Wait(asio::socket_base::wait_read);
    if (is_long) WakeAt(socket_, 1);
  }
  co_return failure_ ? Status(*failure_) : Status();
}

Error TlsChannel::Refusal() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const bool version = reason == SSL_R_NO_APPLICATION_PROTOCOL ||
                       reason == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL;
  // Such as a proxy whose hub is restarting. It can't speak for the hub, so it refuses nobody.
  if (!version && SSL_is_server(ssl_.get()) == 0 && protocol().empty()) {
    return {ErrorCode::kUnavailable,
            "what answers there is not a hub (" + TakeOpenSslError() + ")"};
  }
  if (!version && SSL_is_server(ssl_.get()) == 0 &&
      !IsCertificateFailure(ERR_GET_REASON(ERR_peek_last_error()))) {
    return {ErrorCode::kUnavailable, "the TLS handshake was damaged (" + TakeOpenSslError() + ")"};
  }
  return {ErrorCode::kRefused,
          "TLS handshake refused (" + TakeOpenSslError() + "): " +
              (version ? std::string(kOtherProtocol) + ", and this one " + offered_ +
                             "; use the same release"
                       : "both sides need credentials from the same run's authority")};
}

Status TlsChannel::Diagnose(int result) {
  const int error_number = errno;
  switch (SSL_get_error(ssl_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return {};
    case SSL_ERROR_ZERO_RETURN:
      return Lost(0);
    case SSL_ERROR_SSL:
      if (!established_) return Refusal();
      return Error{ErrorCode::kCorrupt, "TLS failed: " + TakeOpenSslError()};
    default:
      ERR_clear_error();
      return Lost(error_number);
  }
}

asio::awaitable<Status> TlsChannel::Write(const google::protobuf::MessageLite& header,
                                          ByteView body) {
  const auto self = shared_from_this();
  const std::size_t header_bytes = header.ByteSizeLong();
  if (header_bytes > kMaxHeaderBytes || body.size() > kMaxBodyBytes) {
    co_return Fail(Oversized(header_bytes, body.size()));
  }
  CheckPeer();
  writing_ = true;
  EncryptDueNews();

  // The start of the body fills the header's record, so a small frame is one record.
  const std::size_t body_at = sizeof(Prefix) + header_bytes;
  const std::size_t shared = std::min(body.size(), kRecordBytes - body_at % kRecordBytes);
  const Prefix prefix{static_cast<std::uint32_t>(header_bytes),
                      static_cast<std::uint32_t>(body.size())};
  header_out_.resize(body_at + shared);
  std::memcpy(header_out_.data(), &prefix, sizeof prefix);
  header.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(header_out_.data() + sizeof prefix));
  std::copy_n(body.data(), shared, header_out_.data() + body_at);

  ciphertext_.reserve(std::min(body_at + body.size(), kBatchBytes) + 2 * kRecordBytes);
  const std::array<ByteView, 2> parts{header_out_, body.subspan(shared)};
  for (ByteView part : parts) {
    while (!failure_ && !part.empty()) {
      const std::size_t size = std::min(part.size(), kBatchBytes);
      Encrypt(part.first(size));
      part = part.subspan(size);
      if (ciphertext_.size() >= kBatchBytes) std::ignore = co_await Flush();
    }
  }
  if (std::exchange(more_follows_, false) && !failure_) co_return Status();
  Status status = co_await Flush();
  writing_ = false;
  // A hub has many connections, and few of them write at any moment.
  header_out_ = Bytes();
  if (ciphertext_.empty()) ciphertext_ = Bytes();
  co_return status;
}

// The proof goes first, since the list may void the credential that it replaces.
void TlsChannel::EncryptDueNews() {
  const auto encrypt = [this](std::uint32_t mark, const std::optional<std::string>& news) {
    if (!news || failure_) return;
    const Prefix prefix{mark, static_cast<std::uint32_t>(news->size())};
    Encrypt(std::as_bytes(std::span(&prefix, 1)));
    Encrypt(AsBytes(*news));
  };
  const std::optional<std::string> revoked = TakeDueRevocations();
  encrypt(kProofMark, TakeDueProof());
  encrypt(kRevokedMark, revoked);
}

void TlsChannel::OfferDueNews() {
  if (writing_) return;
  EncryptDueNews();
  SendWithoutWaiting();
}

void TlsChannel::SendWithoutWaiting() {
  if (ciphertext_.empty() || failure_) return;
  const ssize_t taken =
      ::send(socket_.native_handle(), ciphertext_.data(), ciphertext_.size(), MSG_NOSIGNAL);
  if (taken > 0) ciphertext_.erase(ciphertext_.begin(), ciphertext_.begin() + taken);
}

void TlsChannel::Encrypt(ByteView plain) {
  records_on_key_ += 1 + plain.size() / kRecordBytes;
  const bool worn = records_on_key_ > records_per_key_;
  if (worn) records_on_key_ = 0;
  std::size_t taken = 0;
  if ((worn && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) ||
      SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &taken) != 1) {
    Fail({ErrorCode::kUnavailable, "TLS failed: " + TakeOpenSslError()});
  }
}

asio::awaitable<Status> TlsChannel::Flush(Packets packets) {
  // The kernel adds nothing to a packet that ends a record.
  const std::size_t most = packets == Packets::kSmall ? kSmallSegmentBytes : SIZE_MAX;
  const int flags = MSG_NOSIGNAL | (packets == Packets::kSmall ? MSG_EOR : 0);
  std::size_t sent = 0;
  while (!failure_ && sent < ciphertext_.size()) {
    const ssize_t taken = ::send(socket_.native_handle(), ciphertext_.data() + sent,
                                 std::min(ciphertext_.size() - sent, most), flags);
    if (taken >= 0) {
      sent += static_cast<std::size_t>(taken);
    } else if (errno == EAGAIN) {
      co_await Wait(asio::socket_base::wait_write);
    } else if (errno != EINTR) {
      Fail(Lost(errno));
    }
  }
  ciphertext_.clear();
  co_return failure_ ? Status(*failure_) : Status();
}

asio::awaitable<void> TlsChannel::Wait(asio::socket_base::wait_type what) {
  std::error_code error;
  co_await socket_.async_wait(what, asio::redirect_error(asio::use_awaitable, error));
  if (error) Fail(Lost(error.value()));
}

void TlsChannel::Close() { Fail({ErrorCode::kCancelled, "the connection was closed"}); }

// A forked child, such as a data loader's worker, has a copy of the descriptor, so closing it would
// tell the peer nothing. The child must leave its parent's connection alone.
void TlsChannel::Disconnect() {
  std::error_code ignored;
  if (::getpid() == process_) socket_.shutdown(asio::socket_base::shutdown_send, ignored);
  socket_.close(ignored);
}

Error TlsChannel::Fail(Error cause) {
  if (!failure_) failure_ = std::move(cause);
  Disconnect();
  deadline_.cancel();
  place_.reset();
  return *failure_;
}

}  // namespace headwater
