#include "client/site/session.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "base/spoiled.h"
#include "config/config.h"

namespace headwater {
namespace {

Error Broken(std::string what) { return {ErrorCode::kCorrupt, "the hub sent " + std::move(what)}; }

}  // namespace

Session::Session(proto::Hello hello, std::optional<Version> newest_seen, std::uint64_t lineage)
    : hello_(std::move(hello)),
      saved_lineage_(newest_seen ? std::optional(lineage) : std::nullopt),
      newest_(newest_seen) {
  for (const proto::TensorSpec& tensor : hello_.model().tensors()) {
    if (!tensor.fingerprint().empty()) own_constants_.insert(tensor.name());
  }
}

proto::Hello Session::Hello() const {
  proto::Hello hello = hello_;
  if (newest_) *hello.mutable_newest_seen() = ToProto(*newest_);
  if (held_) {
    *hello.mutable_held() = *held_;
    hello.clear_weights();
  }
  if (newest_offer_) *hello.mutable_newest() = newest_news_;
  if (earlier_news_ && !earlier_news_->refusal().empty())
    *hello.mutable_refused_before() = *earlier_news_;
  *hello.mutable_recipe() = recipe_.Claim();
  fates_.Describe(hello);
  return hello;
}

Status Session::OnWelcome(const proto::Welcome& welcome) {
  if (connected_) return Broken("a second welcome");
  if (!ValidLanBits(welcome.bits()) || !ValidModelBits(welcome.model_bits()))
    return Broken("an unknown codec");
  if (!welcome.remembers() || welcome.hub_nonce() != hub_nonce_) {
    fates_.Abandon();
    newest_news_.set_abandoned(newest_news_.credited_by() != 0);
    if (welcome.bits() != bits_) fates_.DropNewest("its hub restarted with other lan_bits");
    abandoned_ = updates_ - (fates_.unanswered(updates_) ? 1 : 0);
  }
  const bool lost = updates_ > welcome.last_taken() && fates_.unanswered(updates_);
  untaken_ = lost ? newest_offer_ : std::nullopt;
  connected_ = true;
  run_has_begun_ = run_has_begun_ || welcome.run_has_begun();
  stock_.OnConnected(true);
  recipe_.OnWelcome();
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

bool Session::OnRefusal(const proto::Refusal& refusal) {
  runs_model_ = refusal.model();
  if (!refusal.may_forget() || held_) return false;
  newest_.reset();
  return true;
}

void Session::OnDisconnect() {
  connected_ = called_ = last_call_ = awaits_credit_ = false;
  stock_.OnConnected(false);
}

// An update that is sealed already is still offered, so that the hub gives all ranks one answer.
void Session::OnCrew(std::uint64_t crew) {
  if (!crew_) next_name_.first_crew = crew;
  if (std::exchange(crew_, crew).value_or(crew) != crew) must_reset_ = true;
}

void Session::OnPeers(const proto::NewestUpdates& peers) {
  if (!held_) return;  // A rank that has just started had no part in any of it.
  const auto is_own = [this](const proto::NewestUpdate& peer) {
    return newest_offer_ && UpdateName::In(peer) == UpdateName::In(*newest_offer_);
  };
  for (const proto::NewestUpdate& peer : peers.updates()) {
    if (peer.refusal().empty()) continue;
    const UpdateName name = UpdateName::In(peer);
    const bool is_earlier = earlier_news_ && name == UpdateName::In(*earlier_news_);
    const std::uint64_t update = updates_ - (is_earlier ? 1 : 0);
    if ((is_own(peer) || is_earlier) && fates_.unheard(update)) {
      proto::Receipt receipt;
      receipt.set_first_update(update);
      receipt.set_last_update(update);
      receipt.set_refusal(peer.refusal());
      TakeReceipt(receipt);
      abandoned_ = std::max(abandoned_, update);
    } else if (heard_of_ < name) {
      heard_of_ = name;
      fates_.OnPeersRefused(peer.refusal());
    }
  }
  // No hub has this rank's part, and that peer won't offer its own again.
  const auto is_lost = [&](const proto::NewestUpdate& peer) {
    return is_own(peer) && peer.credited_by() != 0 &&
           (peer.abandoned() || peer.credited_by() != hub_nonce_);
  };
  if (untaken_ && std::ranges::any_of(peers.updates(), is_lost)) DropNewest();
}

void Session::DropNewest(const std::string& reason) {
  abandoned_ = updates_;
  untaken_.reset();
  fates_.DropNewest(reason);
}

Status Session::CheckModel(const proto::Model& model) const {
  if (model.label().hub_nonce() != hub_nonce_) return Broken("a model of another hub");
  const Version version = FromProto(model.label().version());
  // A run from a backup has had it forget its version, as that run can't know the old one's.
  const std::uint64_t lineage = model.label().progress().lineage();
  if (!newest_ && saved_lineage_.value_or(lineage) != lineage) {
    return Error{ErrorCode::kRefused,
                 "this site's checkpoint is from another run than the one whose backup began this "
                 "run, or it can't be proved to be of that one, since 0.3.0 saved the checkpoint "
                 "or the backup; "
                 "load the right checkpoint, or join without a saved state"};
  }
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
      if (model.held_portions() != 0 || (held_ && held_->round() == model.base_round())) return {};
      return Broken("a difference from a model that this site doesn't hold");
    default:
      return Broken("an unknown kind of model");
  }
}

std::uint64_t Session::OnModel(const proto::Model& model) {
  held_ = model.label();
  TellRecipe();
  newest_ = FromProto(model.label().version());
  settled_ = std::max({settled_, abandoned_, model.settled_update()});
  return settled_;
}

void Session::TellRecipe() {
  const Progress held = progress();
  const Progress newest = newest_progress();
  recipe_.SetProgress(held.steps, newest.steps);
  recipe_.SetTokens(static_cast<double>(held.tokens), static_cast<double>(newest.tokens));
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
  if (call.period_s() > 0) period_s_ = call.period_s();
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
  if (newest_offer_) earlier_news_ = newest_news_;
  proto::Offer& offer = newest_offer_.emplace();
  offer.set_update(++updates_);
  offer.set_tokens(work.tokens);
  offer.set_steps(work.steps - work.empty_steps);
  next_name_.PutIn(offer);
  offer.set_base_version(work.base_version);
  // Empty steps may have reported some too.
  for (const float share : work.decay) {
    offer.add_decay(work.empty_steps > 0 ? std::min(share, static_cast<float>(offer.steps()))
                                         : share);
  }
  *offer.mutable_allowance() = work.allowance;
  offer.set_seconds(work.seconds);
  offer.set_noise(work.noise);
  offer.set_step_size(std::sqrt(work.step_squares / std::max<double>(1, offer.steps())));
  offer.set_unit(static_cast<std::uint32_t>(work.unit));
  if (work.losses > 0) {
    offer.set_loss(static_cast<float>(work.loss_sum / static_cast<double>(work.losses)));
  }
  offer.mutable_batches()->Add(work.batches.begin(), work.batches.end());
  *offer.mutable_trained() = stock_.OnSeal(updates_);
  fates_.OnSealed(updates_);
  recipe_.OnSeal(updates_);
  sealed_after_ = recovered_from_;
  newest_news_.Clear();
  next_name_.PutIn(newest_news_);
  heard_of_ = next_name_;
  next_name_.steps_before += work.steps;
  untaken_ = offer;
  sealing_ = true;
  return updates_;
}

void Session::OnSealed(std::uint64_t update) {
  if (update == updates_) sealing_ = false;
}

std::optional<proto::Offer> Session::TakeOffer() {
  if (!called_ || sealing_ || (!untaken_ && !out_of_work_ && !declines_)) return std::nullopt;
  called_ = false;
  awaits_credit_ = untaken_.has_value();
  if (untaken_) untaken_->set_follows_refused(last_refused_ > sealed_after_);
  if (untaken_ && !untaken_->decay().empty()) {
    untaken_->mutable_decay()->Resize(hello_.model().tensors_size(), 0);
  }
  return std::exchange(untaken_, std::nullopt).value_or(proto::Offer());
}

Result<bool> Session::OnCredit(const proto::Credit& credit) {
  if (!awaits_credit_ || credit.update() != updates_) return Broken("credit that wasn't asked for");
  awaits_credit_ = false;
  fates_.OnCredit(credit);
  if (!credit.skip()) newest_news_.set_credited_by(hub_nonce_);
  return !credit.skip();
}

Status Session::OnReceipt(const proto::Receipt& receipt) {
  const std::uint64_t last = receipt.last_update();
  if (receipt.first_update() > last || last > updates_) {
    return Broken("a receipt for an update that wasn't made");
  }
  TakeReceipt(receipt);
  return {};
}

void Session::TakeReceipt(const proto::Receipt& receipt) {
  const std::uint64_t last = receipt.last_update();
  if (last == updates_) newest_news_.set_refusal(receipt.refusal());
  if (last + 1 == updates_ && earlier_news_) earlier_news_->set_refusal(receipt.refusal());
  if (!receipt.has_delta()) last_refused_ = std::max(last_refused_, last);
  if (WasSpoiled(receipt.refusal())) stock_.OnSpoiled(receipt.first_update());
  if (last == updates_) untaken_.reset();
  fates_.OnReceipt(receipt);
}

void Session::OnJudged(const proto::Judged& judged) {
  if (judged.version() > furthest_.version()) furthest_ = judged;
  fates_.OnJudged(judged);
}

void Session::OnPast(const proto::Past& past) {
  for (const proto::Past::Updates& updates : past.updates()) {
    if (updates.judged().version() > furthest_.version()) furthest_ = updates.judged();
  }
  fates_.OnPast(past);
}

std::vector<Fates::News> Session::TakeNews() {
  std::vector<Fates::News> news = fates_.TakeNews();
  for (const Fates::News& each : news) {
    const auto* fate = std::get_if<Fate>(&each);
    if (fate == nullptr) continue;
    stock_.OnFate(fate->first_update, fate->last_update, fate->verdict == Verdict::kApplied);
    TellRecipe();
    recipe_.OnFate(fate->last_update);
  }
  return news;
}

Fingerprints Session::constants() const {
  Fingerprints constants;
  for (TensorSpec& tensor : FromProto(hello_.model())) {
    if (tensor.fingerprint.empty() || (tensor.buffer && !own_constants_.contains(tensor.name))) {
      continue;
    }
    constants[tensor.name] = std::move(tensor.fingerprint);
  }
  return constants;
}

std::uint64_t Session::reset_due() const {
  const bool due = must_reset_ || last_refused_ > recovered_from_;
  return due ? std::max(next_name_.last_reset + 1, last_refused_) : 0;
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
  next_name_ = {.last_reset = refused_update};
  must_reset_ = false;
  shown_restore_ = applied_restore_.value_or(Restore());
}

Progress Session::progress() const {
  Progress progress = held_ ? FromProto(held_->progress()) : Progress{};
  progress.restore = shown_restore_;
  return progress;
}

Progress Session::newest_progress() const {
  // A restore shows only with its model.
  if (!held_ || furthest_.version() <= held_->version().number() ||
      furthest_.progress().restored_at() != held_->progress().restored_at()) {
    return progress();
  }
  Progress newest = FromProto(furthest_.progress());
  newest.restore = shown_restore_;
  return newest;
}

}  // namespace headwater
