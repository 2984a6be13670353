#include "global/stripe/handovers.h"

#include <algorithm>
#include <limits>

#include "base/convert.h"

namespace headwater {
namespace {

constexpr Duration kAskEvery = std::chrono::milliseconds(1500);

}  // namespace

Handovers::Handovers(const StripeContext& context, ResidualKeeper& keeper)
    : context_(context),
      keeper_(keeper),
      began_at_(context.now()),
      serial_(static_cast<std::uint64_t>(began_at_.time_since_epoch().count())) {
  for (const Handover& each : keeper_.FindArrivals()) arrived_[each.id] = {each.version, true};
}

// A residual leaves only once its version is chosen. So no earlier process can have had one of a
// version after the grant.
void Handovers::OnSuccession(std::uint64_t incarnation) {
  noted_after_ = keeper_.NoteSuccession(incarnation, context_.book.version().value_or(0));
}

Handovers::Sent& Handovers::Add(const Handover& handover, RegionId heir, Blob residual,
                                std::uint64_t order) {
  proto::ParcelHeader header;
  *header.mutable_delta() = ToProto(DeltaId{context_.self, kResidualIncarnation, handover.version});
  header.set_shard(handover.shard);
  header.set_handover(handover.id);
  const Parcel parcel{
      .header = header.SerializeAsString(), .body = std::move(residual), .order = order};
  return sent_[handover.id] = {heir, handover.version, parcel, context_.now(), context_.now()};
}

void Handovers::Send(const Handover& handover, RegionId heir, Blob residual, std::uint64_t order) {
  Transmit(Add(handover, heir, std::move(residual), order));
}

// It isn't missed while it waits its turn on this hub's link. On a thin one it may only be slow, so
// copies get rarer.
void Handovers::Transmit(Sent& sent) {
  const LinkState link = context_.wan.link();
  const auto queued_bytes = static_cast<double>(link.live_backlog_bytes + sent.parcel.body->size());
  const Duration queued = FromSeconds(queued_bytes / link.bytes_per_s);
  const Instant now = context_.now();
  sent.ask_at = now + std::max(queued + kAskEvery, (now - sent.first_at) / 2);
  context_.wan.Send(sent.heir, sent.parcel);
}

void Handovers::Resume(const Handover& handover, RegionId heir, Blob residual,
                       std::uint64_t order) {
  Add(handover, heir, std::move(residual), order).is_resumed = true;
}

bool Handovers::OnArrival(RegionId from, const Handover& handover) {
  const auto [found, is_new] = arrived_.try_emplace(handover.id, Arrived{handover.version});
  if (found->second.is_kept) Answer(from, handover.id, /*missing=*/false);
  return is_new;
}

void Handovers::OnKept(RegionId from, std::uint64_t id) {
  if (const auto found = arrived_.find(id); found != arrived_.end()) found->second.is_kept = true;
  Answer(from, id, /*missing=*/false);
}

// The sender asks again if it gets no answer.
void Handovers::OnQuestion(RegionId from, const proto::Handover& question) const {
  if (const auto found = arrived_.find(question.id()); found != arrived_.end()) {
    if (found->second.is_kept) Answer(from, question.id(), /*missing=*/false);
  } else if (question.asks_after_s() < ToSeconds(context_.now() - began_at_)) {
    Answer(from, question.id(), /*missing=*/true);
  } else if (noted_after_) {
    Answer(from, question.id(), /*missing=*/question.version() > *noted_after_);
  }
}

void Handovers::OnMessage(RegionId from, const proto::Handover& message) {
  if (message.has_asks_after_s()) return OnQuestion(from, message);
  const auto found = sent_.find(message.id());
  if (found == sent_.end() || found->second.heir != from) return;
  if (message.missing()) return Transmit(found->second);
  sent_.erase(found);
  Release(message.id());
}

void Handovers::Advance(const std::function<bool(std::uint64_t)>& counts) {
  const auto expires = [&](const auto& each) {
    if (counts(each.second.version)) return false;
    Release(each.first);
    return true;
  };
  std::erase_if(arrived_, expires);
  std::erase_if(sent_, expires);
  const Instant now = context_.now();
  for (auto& [id, sent] : sent_) {
    if (now < sent.ask_at) continue;
    sent.ask_at = now + kAskEvery;
    proto::HubMessage message;
    proto::Handover& question = *message.mutable_handover();
    question.set_id(id);
    question.set_version(sent.version);
    question.set_asks_after_s(sent.is_resumed ? std::numeric_limits<float>::infinity()
                                              : static_cast<float>(ToSeconds(now - sent.first_at)));
    context_.Send(sent.heir, message);
  }
}

void Handovers::Answer(RegionId to, std::uint64_t id, bool missing) const {
  proto::HubMessage answer;
  answer.mutable_handover()->set_id(id);
  answer.mutable_handover()->set_missing(missing);
  context_.Send(to, answer);
}

void Handovers::Release(std::uint64_t id) {
  context_.jobs.Run(Queue::kCombine, [this, id] { keeper_.ReleaseHandover(id); });
}

}  // namespace headwater
