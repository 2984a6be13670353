#include "global/stripe/handovers.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

constexpr Duration kAskEvery = std::chrono::milliseconds(1500);

}  // namespace

void Handovers::Send(RegionId heir, proto::ParcelHeader header, Blob residual,
                     std::uint64_t order) {
  header.set_handover(DigestOf(*residual).low + ++serial_);
  const Parcel parcel{
      .header = header.SerializeAsString(), .body = std::move(residual), .order = order};
  const Instant now = context_.now();
  // It isn't missed while it waits its turn on this hub's link.
  const LinkState link = context_.wan.link();
  const auto queued_bytes = static_cast<double>(link.live_backlog_bytes + parcel.body->size());
  const Instant ask_at = now + FromSeconds(queued_bytes / link.bytes_per_s) + kAskEvery;
  sent_[header.handover()] = {heir, header.delta().sequence(), parcel, now, ask_at};
  context_.wan.Send(heir, parcel);
}

bool Handovers::OnArrival(RegionId from, std::uint64_t id, std::uint64_t version) {
  Answer(from, id, /*missing=*/false);
  return arrived_.emplace(id, version).second;
}

void Handovers::OnMessage(RegionId from, const proto::Handover& message) {
  if (message.has_asks_after_s()) {
    const bool would_know = message.asks_after_s() < ToSeconds(context_.now() - began_at_);
    return Answer(from, message.id(), would_know && !arrived_.contains(message.id()));
  }
  const auto found = sent_.find(message.id());
  if (found == sent_.end() || found->second.heir != from) return;
  if (!message.missing()) {
    sent_.erase(found);
    return;
  }
  // On a thin link it may only be slow, so copies get rarer.
  Sent& sent = found->second;
  sent.ask_at = context_.now() + std::max(kAskEvery, (context_.now() - sent.first_at) / 2);
  context_.wan.Send(from, sent.parcel);
}

void Handovers::Advance(const std::function<bool(std::uint64_t)>& counts) {
  std::erase_if(arrived_, [&](const auto& each) { return !counts(each.second); });
  std::erase_if(sent_, [&](const auto& each) { return !counts(each.second.version); });
  const Instant now = context_.now();
  for (auto& [id, sent] : sent_) {
    if (now < sent.ask_at) continue;
    sent.ask_at = now + kAskEvery;
    proto::HubMessage question;
    question.mutable_handover()->set_id(id);
    question.mutable_handover()->set_asks_after_s(
        static_cast<float>(ToSeconds(now - sent.first_at)));
    context_.Send(sent.heir, question);
  }
}

void Handovers::Answer(RegionId to, std::uint64_t id, bool missing) const {
  proto::HubMessage answer;
  answer.mutable_handover()->set_id(id);
  answer.mutable_handover()->set_missing(missing);
  context_.Send(to, answer);
}

}  // namespace headwater
