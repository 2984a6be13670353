#include "mesh/outbound_session.h"

namespace headwater {
namespace {

constexpr std::uint64_t kPrefixBytes = 8;
constexpr std::uint64_t kRecordBytes = 16 << 10;
constexpr std::uint64_t kRecordOverheadBytes = 22;
constexpr double kRateMemoryS = 0.3;

}  // namespace

std::uint64_t StreamBytes(const wire::Frame& frame, std::size_t body_bytes) {
  const std::uint64_t plain = kPrefixBytes + frame.ByteSizeLong() + body_bytes;
  return plain + (plain + kRecordBytes - 1) / kRecordBytes * kRecordOverheadBytes;
}

std::uint64_t OutboundSession::Spend(wire::Frame& frame, std::size_t body_bytes, Instant now) {
  frame.set_wanted_bytes(wanted_bytes_);
  frame.set_spent_bytes(spent_bytes_ + body_bytes);  // For its size.
  const std::uint64_t bytes = StreamBytes(frame, body_bytes);
  spent_bytes_ += bytes;
  frame.set_spent_bytes(spent_bytes_);
  told_limit_bytes_ = spent_bytes_ + wanted_bytes_;
  sent_at_ = now;
  return bytes;
}

bool OutboundSession::OnGrant(std::uint64_t granted_bytes) {
  if (granted_bytes < granted_bytes_) return false;
  granted_bytes_ = granted_bytes;
  return true;
}

void OutboundSession::Meter(std::uint64_t retransmitted_bytes, Duration elapsed) {
  spent_bytes_ += retransmitted_bytes;
  const auto bytes = static_cast<double>(spent_bytes_ - metered_bytes_);
  metered_bytes_ = spent_bytes_;
  recent_bytes_per_s_ =
      (recent_bytes_per_s_ * kRateMemoryS + bytes) / (kRateMemoryS + ToSeconds(elapsed));
}

}  // namespace headwater
