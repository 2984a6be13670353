#include "mesh/inbound_session.h"

#include <algorithm>
#include <utility>

#include "base/try.h"
#include "mesh/watchdog.h"

namespace headwater {

void InboundSession::OnFrame(std::optional<Duration> delay) {
  ++frames_;
  if (delay) untold_delay_ = std::min(*delay, untold_delay_.value_or(*delay));
}

Result<std::optional<Item>> InboundSession::OnChunk(const wire::Chunk& chunk, Bytes body) {
  if (!chunk.packed()) return reassembly_.Add(chunk, std::move(body));
  auto message = unpacker_.Unpack(std::move(body),
                                  std::min<std::uint64_t>(chunk.item_bytes(), kSmallMessageBytes));
  HW_TRY(message);
  return reassembly_.Add(chunk, *std::move(message));
}

Duration InboundSession::OnTransit(Instant now, Duration one_way) {
  one_way_.Add(now, one_way);
  return one_way - one_way_.value();
}

void InboundSession::Owe(std::uint64_t granted_bytes, Instant now) {
  if (frames_ != told_frames_ || granted_bytes != told_granted_bytes_)
    OweBy(now + kAcknowledgeDelay);
}

void InboundSession::Tell(std::uint64_t granted_bytes, wire::Feedback& feedback) {
  told_frames_ = frames_;
  told_granted_bytes_ = granted_bytes;
  due_ = Instant::max();
  feedback.set_session(number_);
  feedback.set_granted_bytes(granted_bytes);
  feedback.set_frames_received(frames_);
  if (const auto delay = std::exchange(untold_delay_, std::nullopt)) {
    feedback.set_delay_ms(static_cast<std::uint32_t>(*delay / std::chrono::milliseconds(1)));
  }
}

bool InboundSession::TellsCuts(const Reach& reach, Instant now, Duration gap) {
  if (told_cuts_ == reach || now < tell_cuts_at_) return false;
  told_cuts_ = reach;
  tell_cuts_at_ = now + gap;
  return true;
}

}  // namespace headwater
