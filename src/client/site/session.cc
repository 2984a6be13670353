#include "client/site/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "config/config.h"
#include "numeric/codec.h"

namespace headwater {
namespace {

Error Broken(std::string what) { return {ErrorCode::kCorrupt, "the hub sent " + std::move(what)}; }

}  // namespace

Session::Session(proto::Hello hello, std::optional<Version> newest_seen)
    : hello_(std::move(hello)), newest_(newest_seen) {}

proto::Hello Session::Hello() const {
  proto::Hello hello = hello_;
  if (newest_) *hello.mutable_newest_seen() = ToProto(*newest_);
  if (held_) {
    *hello.mutable_held() = *held_;
    hello.clear_weights();
  }
  fates_.Describe(hello);
  return hello;
}

Status Session::OnWelcome(const proto::Welcome& welcome) {
  if (connected_) return Broken("a second welcome");
  if (!ValidLanBits(welcome.bits()) || !ValidModelBits(welcome.model_bits()))
    return Broken("an unknown codec");
  if (!welcome.remembers() || welcome.hub_nonce() != hub_nonce_) {
    fates_.Abandon();
    // Its writes to buffers are no changes of this hub's model.
    if (newest_offer_) newest_offer_->set_resends(true);
    if (welcome.bits() != bits_) fates_.DropNewest("its hub restarted with other lan_bits");
    abandoned_ = updates_ - (fates_.unanswered(updates_) ? 1 : 0);
  }
  const bool lost = updates_ > welcome.last_taken() && fates_.unanswered(updates_);
  untaken_ = lost ? newest_offer_ : std::nullopt;
  connected_ = true;
  hub_nonce_ = welcome.hub_nonce();
  bits_ = welcome.bits();
  model_bits_ = welcome.model_bits();
  return {};
}

// A restarted hub may take its layout from this site, and must then tell others the same.
void Session::OnConstants(const proto::ModelSpec& constants) {
  auto& tensors = *hello_.mutable_model()->mutable_tensors();
  while (!tensors.empty() && !tensors.rbegin()->fingerprint().empty()) tensors.RemoveLast();
  tensors.MergeFrom(constants.tensors());
}

void Session::OnDisconnect() {
  connected_ = called_ = last_call_ = awaits_credit_ = false;
  if (rounding_) rounding_->ended = true;
}

void Session::OnCrew(std::uint64_t crew) {
  if (std::exchange(crew_, crew).value_or(crew) == crew) return;
  must_reset_ = true;
  if (untaken_) DropNewest("another rank of the site restarted, and its part is gone");
}

void Session::DropNewest(const std::string& reason) {
  abandoned_ = updates_;
  untaken_.reset();
  fates_.DropNewest(reason);
}

Status Session::CheckModel(const proto::Model& model) const {
  if (model.label().hub_nonce() != hub_nonce_) return Broken("a model of another hub");
  const Version version = FromProto(model.label().version());
  if (newest_ && version.number <= newest_->number && version != *newest_) {
    return Broken(fmt::format("version {} ({}), but this site has seen version {} ({})",
                              version.number, version.digest.Hex(), newest_->number,
                              newest_->digest.Hex()));
  }
  if (model.settled_update() > updates_) return Broken("a model with an update that wasn't made");
  switch (model.kind()) {
    case proto::Model::WHOLE:
      return {};
    case proto::Model::OWN:
      if (held_ ? held_->round() == model.base_round() : hello_.has_weights()) return {};
      return Broken("no model, as if this site had it");
    case proto::Model::DIFFERENCE:
      if (model.held_portions() != 0 || (held_ && held_->round() == model.base_round())) return {};
      return Broken("a difference from a model that this site doesn't hold");
    default:
      return Broken("an unknown kind of model");
  }
}

std::uint64_t Session::OnModel(const proto::Model& model) {
  held_ = model.label();
  newest_ = FromProto(model.label().version());
  settled_ = std::max({settled_, abandoned_, model.settled_update()});
  return settled_;
}

Result<proto::Gift> Session::Gift(const proto::Ask& ask) const {
  if (ask.first_weights() == held_.has_value()) return Broken("a request for the wrong weights");
  proto::Gift gift;
  if (held_) *gift.mutable_label() = *held_;
  return gift;
}

void Session::OnCall(const proto::Call& call) {
  called_ = true;
  last_call_ = call.last();
  peer_offered_ = declines_ = false;
}

// The peer sealed by a plan that this rank has carried out too, so this rank's part is gone.
bool Session::OnPlan() {
  if (!awaited()) return false;
  declines_ = true;
  return true;
}

std::uint64_t Session::BeginSeal(const Work& work) {
  if (untaken_) DropNewest("the loop sealed another before the hub had taken it");
  proto::Offer& offer = newest_offer_.emplace();
  offer.set_update(++updates_);
  offer.set_tokens(work.tokens);
  offer.set_steps(work.steps - work.empty_steps);
  offer.set_last_reset(last_reset_);
  offer.set_steps_before(std::exchange(steps_before_, steps_before_ + work.steps));
  offer.set_base_version(work.base_version);
  // Empty steps may have reported some too.
  for (const float share : work.decay) {
    offer.add_decay(work.empty_steps > 0 ? std::min(share, static_cast<float>(offer.steps()))
                                         : share);
  }
  offer.set_noise(work.noise);
  offer.set_resends(work.resends);
  offer.set_unit(static_cast<std::uint32_t>(work.unit));
  if (work.losses > 0) {
    offer.set_loss(static_cast<float>(work.loss_sum / static_cast<double>(work.losses)));
  }
  offer.mutable_batches()->Add(work.batches.begin(), work.batches.end());
  offer.set_lost_tokens(work.dropped_tokens);
  fates_.OnSealed(offer);
  sealed_in_doubt_ = work.is_in_doubt;
  if (work.steps == 0) rounding_ = {.ended = true};
  untaken_ = offer;
  sealing_ = true;
  return updates_;
}

bool Session::owes_rounding() const {
  return !rounding_ && steps_before_ > 0 && bits_ != kLossless.bits && reset_due() == 0 &&
         fates_.Outcome(/*durable=*/true).value_or(Status()).ok();
}

std::uint64_t Session::BeginRounding() {
  rounding_ = {.ended = !connected_};
  proto::Offer offer;
  offer.set_update(++updates_);
  offer.set_is_rounding(true);
  offer.set_base_version(newest_offer_.value().base_version());
  offer.set_last_reset(last_reset_);
  offer.set_steps_before(steps_before_);
  untaken_ = offer;
  sealing_ = true;
  return updates_;
}

void Session::OnSealed(std::uint64_t update) {
  if (update == updates_) sealing_ = false;
}

std::optional<proto::Offer> Session::TakeOffer() {
  if (!called_ || sealing_ || (!untaken_ && !out_of_work_ && !declines_)) return std::nullopt;
  if (wants_rounding()) return std::nullopt;
  called_ = false;
  rounding_follows_ = last_call_ && untaken_ && has_more();
  if (untaken_) untaken_->set_rounding_follows(rounding_follows_);
  awaits_credit_ = untaken_.has_value();
  if (untaken_ && !untaken_->decay().empty()) {
    untaken_->mutable_decay()->Resize(hello_.model().tensors_size(), 0);
  }
  return std::exchange(untaken_, std::nullopt).value_or(proto::Offer());
}

Result<bool> Session::OnCredit(const proto::Credit& credit) {
  if (!awaits_credit_ || credit.update() != updates_) return Broken("credit that wasn't asked for");
  awaits_credit_ = false;
  fates_.OnCredit(credit);
  return !credit.skip();
}

Status Session::OnReceipt(const proto::Receipt& receipt) {
  const std::uint64_t last = receipt.last_update();
  if (receipt.first_update() > last || last > updates_) {
    return Broken("a receipt for an update that wasn't made");
  }
  if (rounding_ && last == updates_) {
    rounding_->delta = FromProto(receipt.delta());
    rounding_->ended = rounding_->ended || !receipt.has_delta();
  }
  if (!receipt.has_delta()) last_refused_ = std::max(last_refused_, last);
  if (!receipt.has_delta() && !receipt.too_old()) last_unsound_ = std::max(last_unsound_, last);
  if (last == updates_) untaken_.reset();
  fates_.OnReceipt(receipt);
  return {};
}

void Session::OnJudged(const proto::Judged& judged) {
  if (rounding_ && rounding_->delta == FromProto(judged.delta())) rounding_->ended = true;
  fates_.OnJudged(judged);
}

Fingerprints Session::constants() const {
  Fingerprints constants;
  for (TensorSpec& tensor : FromProto(hello_.model())) {
    if (!tensor.fingerprint.empty()) constants[tensor.name] = std::move(tensor.fingerprint);
  }
  return constants;
}

std::uint64_t Session::reset_due() const {
  const bool due = must_reset_ || last_refused_ > recovered_from_;
  return due ? std::max(last_reset_ + 1, last_refused_) : 0;
}

bool Session::OnApplied(const Restore& restore) {
  const std::optional<Restore> before = std::exchange(applied_restore_, restore);
  if (!before) shown_restore_ = restore;
  if (!before || before->version == restore.version) return false;
  must_reset_ = true;
  return true;
}

void Session::OnReset(std::uint64_t refused_update) {
  recovered_from_ = updates_;
  last_reset_ = refused_update;
  steps_before_ = 0;
  must_reset_ = false;
  shown_restore_ = applied_restore_.value_or(Restore());
}

Progress Session::progress() const {
  Progress progress = held_ ? FromProto(held_->progress()) : Progress{};
  progress.restore = shown_restore_;
  return progress;
}

}  // namespace headwater
