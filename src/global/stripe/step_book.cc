#include "global/stripe/step_book.h"

#include "base/check.h"
#include "base/convert.h"

namespace headwater {

void StepBook::Take(const proto::StripeOrders& orders) {
  if (orders.has_model()) {
    Result<Layout> whole = Layout::Of(FromProto(orders.model()));
    HW_CHECK(whole.ok() && whole->FitsStripes(stripes_).ok());
    whole_layout_ = std::make_shared<const Layout>(*std::move(whole));
    layout_ = std::make_shared<const Layout>(whole_layout_->Stripe(stripe_, stripes_));
  }
  for (const proto::ChosenStep& step : orders.steps()) {
    wanted_.erase(step.version());
    entries_[step.version()] = {.name = FromProto(step.part().name()),
                                .sealed = {FromProto(step.part().digest()), step.part().bytes()},
                                .checkpoint = FromProto(step.checkpoint()),
                                .restores = step.restores(),
                                .rate = step.rule().rate(),
                                .momentum = step.rule().momentum(),
                                .look_ahead = step.rule().look_ahead(),
                                .hold = step.rule().hold(),
                                .carry = step.rule().carry(),
                                .dither = step.rule().dither(),
                                .arithmetic = step.rule().arithmetic()};
  }
  if (orders.has_history()) kept_ = orders.history();
  for (const proto::DeltaId& delta : orders.judged_through()) {
    judged_through_[delta.region()] = FromProto(delta);
  }
}

void StepBook::Thin(std::uint64_t recent) {
  if (entries_.size() <= thin_at_) return;
  const std::uint64_t newest = entries_.rbegin()->first;
  std::erase_if(entries_, [&](const auto& each) {
    return !std::exchange(each.second.used, false) && each.first + recent <= newest;
  });
  thin_at_ = entries_.size() + std::max<std::size_t>(recent, entries_.size() / 2);
}

bool StepBook::Need(std::uint64_t version) const {
  const auto entry = entries_.find(version);
  if (entry != entries_.end()) return entry->second.used = true;
  if (version <= this->version()) wanted_.insert(version);
  return false;
}

std::optional<std::uint64_t> StepBook::version() const {
  if (entries_.empty()) return std::nullopt;
  return entries_.rbegin()->first;
}

WantedPayload StepBook::Step(std::uint64_t version) const {
  const Entry& entry = at(version);
  WantedPayload step{.id = StepId(entry.name, version, entry.restores, layout_->shards())};
  // As CheckpointByName, but the version that it restores may not be in the book.
  if (LacksDigest(version)) {
    step.payload.set_bytes(checkpoint_bytes());
    return step;
  }
  *step.payload.mutable_name() = ToProto(entry.name);
  *step.payload.mutable_digest() = ToProto(entry.sealed.digest);
  step.payload.set_bytes(entry.sealed.bytes);
  return step;
}

proto::OuterRule StepBook::Rule(std::uint64_t version) const {
  proto::OuterRule rule;
  rule.set_rate(at(version).rate);
  rule.set_momentum(at(version).momentum);
  rule.set_look_ahead(at(version).look_ahead);
  rule.set_hold(at(version).hold);
  rule.set_carry(at(version).carry);
  rule.set_dither(at(version).dither);
  rule.set_arithmetic(at(version).arithmetic);
  return rule;
}

PayloadId StepBook::Checkpoint(std::uint64_t version) const {
  return {at(version).checkpoint, PayloadKind::kCheckpoint, version, layout_->shards()};
}

// A checkpoint's name comes from its manifest, so the shards that peers have under it are the right
// ones. Its digest is not in the ledger, but that of the model which it gives is.
WantedPayload StepBook::CheckpointByName(std::uint64_t version) const {
  WantedPayload checkpoint{.id = Checkpoint(version)};
  checkpoint.payload.set_bytes(checkpoint_bytes());
  return checkpoint;
}

std::uint64_t StepBook::checkpoint_bytes() const { return 2 * sizeof(float) * layout_->values(); }

bool StepBook::Judged(const DeltaId& delta) const {
  const auto through = judged_through_.find(delta.region);
  return delta <=
         (through == judged_through_.end() ? DeltaId{delta.region, 0, 0} : through->second);
}

}  // namespace headwater
