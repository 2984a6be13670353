// Finds a path that drops large packets without a word, as a tunnel may. The handshake goes in
// small packets. The dialer then sends one of the largest, and the listener sends as much back.
#include <netinet/tcp.h>

#include <algorithm>
#include <bit>

#include "net/tls_channel.h"

namespace headwater {
namespace {

using ProbeSize = std::uint16_t;

// No network's jumbo frames are larger.
constexpr ProbeSize kMostProbeBytes = 9216;
// The answer follows the listener's verdict at once. TCP sends a lost one again sooner than this.
constexpr Duration kProbePatience = std::chrono::seconds(1);

ProbeSize SegmentBytes(int socket) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
  return static_cast<ProbeSize>(std::min<int>(bytes, kMostProbeBytes));
}

}  // namespace

// A listener that refuses may have closed already, and its reason must still be read.
void TlsChannel::SendProbe(Packets packets) {
  const ProbeSize bytes = packets == Packets::kProbed ? SegmentBytes(socket_.native_handle()) : 0;
  probe_bytes_ = bytes;
  Bytes probe(sizeof bytes + bytes);
  std::ranges::copy(std::bit_cast<std::array<std::byte, sizeof bytes>>(bytes), probe.begin());
  Encrypt(probe);
  SendWithoutWaiting();
}

asio::awaitable<Status> TlsChannel::AnswerProbe() {
  std::array<std::byte, sizeof(ProbeSize)> size{};
  Status status = co_await Receive(size);
  Bytes probe(std::bit_cast<ProbeSize>(size));
  if (!status.ok() || probe.empty()) co_return status;
  if (probe.size() > kMostProbeBytes) co_return Fail({ErrorCode::kInvalid, "oversized probe"});
  status = co_await Receive(probe);
  if (!status.ok()) co_return status;
  Encrypt(probe);
  co_return co_await Flush();
}

asio::awaitable<Status> TlsChannel::HearProbe() {
  Status status = co_await Flush();
  if (!status.ok() || probe_bytes_ == 0) co_return status;
  LimitProbe();
  Bytes answer(probe_bytes_);
  co_return co_await Receive(answer);
}

void TlsChannel::LimitProbe() {
  deadline_.expires_after(kProbePatience);
  deadline_.async_wait([weak = weak_from_this()](std::error_code cancelled) {
    const auto self = weak.lock();
    if (cancelled || !self || self->established_) return;
    std::error_code ignored;
    // This thread may be what was late.
    if (self->socket_.available(ignored) > 0) return self->LimitProbe();
    self->lost_probe_ = true;
    self->socket_.set_option(asio::socket_base::linger(true, 0), ignored);
    self->Fail({ErrorCode::kUnavailable, "the path drops large packets"});
  });
}

}  // namespace headwater
