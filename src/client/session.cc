#include "client/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/config.h"
#include "base/convert.h"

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
  hello.set_last_receipt(receipted_);
  return hello;
}

Status Session::OnWelcome(const proto::Welcome& welcome) {
  if (connected_) return Broken("a second welcome");
  if (!ValidLanBits(welcome.bits())) return Broken("an unknown codec");
  if (!welcome.remembers() || welcome.hub_nonce() != hub_nonce_) {
    ++epoch_;
    AbandonUpdates();
  } else {
    const bool lost = updates_ > std::max(welcome.last_taken(), abandoned_) && !newest_receipt_;
    untaken_ = lost ? newest_offer_ : std::nullopt;
  }
  connected_ = true;
  hub_nonce_ = welcome.hub_nonce();
  bits_ = welcome.bits();
  return {};
}

// A restarted hub may take its layout from this site, and must then tell others the same.
void Session::OnConstants(const proto::ModelSpec& constants) {
  auto& tensors = *hello_.mutable_model()->mutable_tensors();
  while (!tensors.empty() && !tensors.rbegin()->fingerprint().empty()) tensors.RemoveLast();
  tensors.MergeFrom(constants.tensors());
}

void Session::OnDisconnect() { connected_ = called_ = last_call_ = awaits_credit_ = false; }

void Session::AbandonUpdates() {
  abandoned_ = receipted_ = updates_;
  refused_early_.clear();
  untaken_.reset();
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
      if (!held_ && hello_.has_weights()) return {};
      return Broken("no model, as if this site had it");
    case proto::Model::DIFFERENCE:
      if (held_ && held_->round() == model.base_round()) return {};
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
}

std::uint64_t Session::BeginSeal(const Work& work, std::uint64_t epoch) {
  proto::Offer& offer = newest_offer_.emplace();
  offer.set_update(++updates_);
  offer.set_tokens(work.tokens);
  offer.set_steps(work.steps);
  offer.set_base_version(work.base_version);
  offer.mutable_decay()->Add(work.decay.begin(), work.decay.end());
  untaken_ = offer;
  sealing_ = true;
  newest_receipt_.reset();
  verdict_ = Verdict::kPending;
  // Another rank may have sealed it just before the new hub's welcome, and all must agree.
  if (epoch != epoch_) AbandonUpdates();
  return updates_;
}

void Session::OnSealed(std::uint64_t update) {
  if (update == updates_) sealing_ = false;
}

std::optional<proto::Offer> Session::TakeOffer() {
  if (!called_ || sealing_ || (!untaken_ && !out_of_work_)) return std::nullopt;
  called_ = false;
  awaits_credit_ = untaken_.has_value();
  if (untaken_ && !untaken_->decay().empty()) {
    untaken_->mutable_decay()->Resize(hello_.model().tensors_size(), 0);
  }
  return std::exchange(untaken_, std::nullopt).value_or(proto::Offer());
}

Result<bool> Session::OnCredit(const proto::Credit& credit) {
  if (!awaits_credit_ || credit.update() != updates_) return Broken("credit that wasn't asked for");
  awaits_credit_ = false;
  return !credit.skip();
}

Result<bool> Session::OnReceipt(const proto::Receipt& receipt) {
  const std::uint64_t last = receipt.last_update();
  if (receipt.first_update() > last || last > updates_) {
    return Broken("a receipt for an update that wasn't made");
  }
  if (last <= receipted_ || refused_early_.contains(last)) return false;
  if (receipt.has_delta() || receipt.first_update() <= receipted_ + 1) {
    receipted_ = last;
  } else {
    refused_early_.insert(last);
  }
  while (!refused_early_.empty() && *refused_early_.begin() <= receipted_ + 1) {
    receipted_ = std::max(receipted_, refused_early_.extract(refused_early_.begin()).value());
  }
  if (!receipt.has_delta()) last_refused_ = std::max(last_refused_, last);
  if (last == updates_) {
    newest_receipt_ = receipt;
    untaken_.reset();
  }
  return true;
}

void Session::OnJudged(const proto::Judged& judged) {
  if (newest_receipt_ && FromProto(newest_receipt_->delta()) == FromProto(judged.delta())) {
    verdict_ = static_cast<Verdict>(judged.verdict());
  }
}

std::optional<Status> Session::Outcome(bool durable) const {
  if (updates_ == 0) return Status();
  const bool hub_is_gone = abandoned_ == updates_;
  if (!newest_receipt_) {
    if (!hub_is_gone) return std::nullopt;
    return Error{ErrorCode::kUnavailable, "the hub restarted before it confirmed the last update"};
  }
  if (!newest_receipt_->has_delta()) {
    return Error{ErrorCode::kRefused,
                 "the hub refused the last update: " + newest_receipt_->refusal()};
  }
  if (!durable || verdict_ == Verdict::kApplied) return Status();
  const std::string delta = FromProto(newest_receipt_->delta()).Text();
  if (verdict_ != Verdict::kPending) {
    return Error{ErrorCode::kRefused,
                 fmt::format("delta {}, which holds the last update, was refused", delta)};
  }
  if (!hub_is_gone) return std::nullopt;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the hub restarted before it gave the verdict on delta {}, which holds "
                           "the last update; look it up in the ledger",
                           delta)};
}

Fingerprints Session::constants() const {
  Fingerprints constants;
  for (TensorSpec& tensor : FromProto(hello_.model())) {
    if (!tensor.fingerprint.empty()) constants[tensor.name] = std::move(tensor.fingerprint);
  }
  return constants;
}

Progress Session::progress() const { return held_ ? FromProto(held_->progress()) : Progress{}; }

}  // namespace headwater
