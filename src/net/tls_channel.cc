#include "net/tls_channel.h"

#include <openssl/err.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace headwater {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t kBatchBytes = 8 * kRecordBytes;
// A busy connection lets the others on its thread run after this much.
constexpr std::size_t kYieldBytes = std::size_t{1} << 20;
// In TLS 1.3 a dialer's handshake ends before its certificate is judged, so the listener says so.
constexpr std::byte kAccepted{1};

struct Prefix {
  std::uint32_t header_bytes;
  std::uint32_t body_bytes;
};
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

Error Lost(int error_number) {
  return {ErrorCode::kUnavailable, error_number == 0
                                       ? "the peer closed the connection"
                                       : std::generic_category().message(error_number)};
}

Error Refusal() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const bool version = reason == SSL_R_NO_APPLICATION_PROTOCOL ||
                       reason == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL;
  return {ErrorCode::kRefused,
          "TLS handshake refused (" + TakeOpenSslError() + "): " +
              (version ? "the two sides speak different protocol versions; use the same release"
                       : "both sides need credentials from the same run's authority")};
}

Status CheckSizes(std::size_t header_bytes, std::size_t body_bytes) {
  if (header_bytes <= kMaxHeaderBytes && body_bytes <= kMaxBodyBytes) return {};
  return Error{ErrorCode::kInvalid, "oversized frame: a header of " + std::to_string(header_bytes) +
                                        " bytes and a body of " + std::to_string(body_bytes)};
}

// Keeps a rare large header from pinning its memory.
void Trim(Bytes& buffer) {
  if (buffer.capacity() > kBatchBytes) buffer = Bytes();
}

}  // namespace

TlsChannel::TlsChannel(const TlsContext& tls, asio::ip::tcp::socket socket)
    : socket_(std::move(socket)), deadline_(socket_.get_executor()), ssl_(SSL_new(tls.native())) {
  BIO* sink = BIO_new(AppendToBytes());
  HW_CHECK(ssl_ != nullptr && sink != nullptr);
  BIO_set_data(sink, &ciphertext_);
  BIO_set_init(sink, 1);
  SSL_set0_wbio(ssl_.get(), sink);
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_default_read_buffer_len(ssl_.get(), kBatchBytes);
}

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

asio::awaitable<Status> TlsChannel::Handshake(Side side) {
  std::error_code error;
  socket_.non_blocking(true, error);
  if (!error) socket_.set_option(asio::ip::tcp::no_delay(true), error);
  if (error) co_return Fail(Lost(error.value()));
  SSL_set0_rbio(ssl_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE));
  (side == Side::kDialer ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());

  Status status = co_await Negotiate();
  if (status.ok()) status = IdentifyPeer();
  if (!status.ok()) co_return Fail(status.error());
  std::array verdict{kAccepted};
  if (side == Side::kListener) {
    Encrypt(verdict);
    status = co_await Flush();
  } else {
    status = co_await Receive(verdict);
  }
  established_ = status.ok();
  deadline_.cancel();
  co_return status;
}

asio::awaitable<Status> TlsChannel::Negotiate() {
  while (!failure_) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    const Status progress = result == 1 ? Status() : Diagnose(result);
    const Status flushed = co_await Flush();  // After a refusal, this sends the alert.
    if (!progress.ok()) co_return progress;
    if (!flushed.ok() || result == 1) co_return flushed;
    co_await Wait(asio::socket_base::wait_read);
  }
  co_return *failure_;
}

Status TlsChannel::IdentifyPeer() {
  const unsigned char* protocol = nullptr;
  unsigned int protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (protocol_size == 0 || certificate == nullptr) {
    return Error{ErrorCode::kRefused, "the peer doesn't speak Headwater's protocol"};
  }
  auto identity = IdentityOf(*certificate);
  if (!identity.ok()) return identity.error();
  peer_ = *std::move(identity);
  return {};
}

asio::awaitable<Status> TlsChannel::Read(google::protobuf::MessageLite& header, Bytes& body) {
  const auto self = shared_from_this();
  if (bytes_since_yield_ >= kYieldBytes) {
    bytes_since_yield_ = 0;
    co_await asio::post(socket_.get_executor(), asio::use_awaitable);
  }
  std::array<std::byte, sizeof(Prefix)> prefix_bytes{};
  Status status = co_await Receive(prefix_bytes);
  if (!status.ok()) co_return status;
  const auto prefix = std::bit_cast<Prefix>(prefix_bytes);
  status = CheckSizes(prefix.header_bytes, prefix.body_bytes);
  if (!status.ok()) co_return Fail(status.error());

  header_in_.resize(prefix.header_bytes);
  status = co_await Receive(header_in_);
  if (!status.ok()) co_return status;
  if (!header.ParseFromArray(header_in_.data(), static_cast<int>(header_in_.size()))) {
    co_return Fail({ErrorCode::kInvalid, "malformed frame: not a " + header.GetTypeName()});
  }
  Trim(header_in_);
  body.clear();  // So that growing it copies nothing.
  body.resize(prefix.body_bytes);
  co_return co_await Receive(body);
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
    co_await Wait(asio::socket_base::wait_read);
  }
  co_return failure_ ? Status(*failure_) : Status();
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
  Status status = CheckSizes(header_bytes, body.size());
  if (!status.ok()) co_return Fail(status.error());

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

  const std::array<ByteView, 2> parts{header_out_, body.subspan(shared)};
  for (ByteView part : parts) {
    while (!failure_ && !part.empty()) {
      const std::size_t size = std::min(part.size(), kBatchBytes);
      Encrypt(part.first(size));
      part = part.subspan(size);
      if (ciphertext_.size() >= kBatchBytes) status = co_await Flush();
    }
  }
  Trim(header_out_);
  co_return co_await Flush();
}

void TlsChannel::Encrypt(ByteView plain) {
  std::size_t taken = 0;
  if (SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &taken) != 1) {
    Fail({ErrorCode::kUnavailable, "TLS failed: " + TakeOpenSslError()});
  }
}

asio::awaitable<Status> TlsChannel::Flush() {
  std::size_t sent = 0;
  while (!failure_ && sent < ciphertext_.size()) {
    const ssize_t taken = ::send(socket_.native_handle(), ciphertext_.data() + sent,
                                 ciphertext_.size() - sent, MSG_NOSIGNAL);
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

Error TlsChannel::Fail(Error cause) {
  if (!failure_) failure_ = std::move(cause);
  std::error_code ignored;
  socket_.close(ignored);
  deadline_.cancel();
  return *failure_;
}

}  // namespace headwater
