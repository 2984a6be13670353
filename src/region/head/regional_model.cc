#include "region/head/regional_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "numeric/kernels.h"

namespace headwater::regional {

namespace {

using Pass = proto::RegionPass;
using Move = RegionalTier::Move;

void AddUpdate(Pass& pass, const SiteUpdate& update, float weight, bool plain = false) {
  Pass::Weighted& weighted = *pass.add_updates();
  weighted.set_update(update.id);
  weighted.set_weight(weight);
  weighted.set_plain(plain);
}

Pass Discard(const SiteUpdate& update) {
  Pass pass;
  pass.add_refused(update.id);
  return pass;
}

}  // namespace

RegionalModel::RegionalModel(const ClusterConfig& config, std::uint64_t hub_nonce,
                             Weigher::Expected seated)
    : label_{.hub_nonce = hub_nonce}, delta_(config, std::move(seated)) {}

Pass RegionalModel::KeepFirstWeights(const SiteUpdate& weights) {
  if (adopted_) return Discard(weights);
  Pass pass;
  pass.set_kind(Pass::FIRST_WEIGHTS);
  *pass.mutable_model() = ToProto(weights.layout->tensors());
  AddUpdate(pass, weights, 1);
  return pass;
}

Pass RegionalModel::Resume(const SiteUpdate& weights, const RegionalLabel& label) {
  if (adopted_ || (layout_ && label.version.number <= version_.number)) return Discard(weights);
  const bool anew = !layout_;
  if (anew) Reset(weights.layout);
  HW_CHECK(weights.layout->values() == layout_->values());
  Hold(label.version, label.progress);
  label_.earlier_rounds = std::max(label_.earlier_rounds, label.earlier_rounds + label.round);
  Pass pass = Publish(Pass::RESUME);
  if (anew) *pass.mutable_model() = ToProto(layout_->tensors());
  AddUpdate(pass, weights, 1);
  return pass;
}

Pass RegionalModel::Start() {
  must_start_ = false;
  Pass pass = Publish(Pass::START);
  pass.set_digest(version_.number == 0);
  return pass;
}

Pass RegionalModel::Gather(std::span<const SiteUpdate> updates, Instant now) {
  Pass pass;
  pass.set_kind(Pass::GATHER);
  Enter(updates, now, pass);
  return pass;
}

Pass RegionalModel::Fold(std::span<const SiteUpdate> updates, double seconds, Instant now,
                         bool thin) {
  const bool has_gathered = delta_.round_has_work();
  Pass pass = Publish(Pass::FOLD);
  pass.set_thin(thin);
  coming_.value().thin = thin;
  Enter(updates, now, pass);
  OpenDelta::Round round = delta_.EndRound(version_.number, seconds, now);
  for (Pass::Weighted& update : *pass.mutable_updates()) {
    update.set_weight(static_cast<float>(update.weight() * round.scale));
  }
  for (const float share : std::exchange(decay_, {})) {
    pass.add_decay(static_cast<float>(std::min(1.0, share * round.scale)));
  }
  if (has_gathered) pass.set_gathered_weight(static_cast<float>(round.scale));
  coming_.value().outcomes = std::move(round.outcomes);
  return pass;
}

Pass RegionalModel::Copy() const {
  Pass pass;
  pass.set_kind(Pass::COPY);
  pass.set_round(label_.round);
  return pass;
}

std::optional<Publication> RegionalModel::Finish(const Pass& pass, const PassResult& result) {
  if (pass.measure()) {
    const auto count = static_cast<double>(std::max<std::uint64_t>(1, layout_->parameter_values()));
    delta_.SetWeights(std::sqrt(result.parameter_squares / count));
  }
  if (pass.digest()) coming_.value().digest = DigestOfParts(result.shards);
  return std::exchange(coming_, std::nullopt);
}

Move RegionalModel::MoveOnto(const Layout& layout, const Version& version) const {
  if (!layout_ || void_) return Move::kAnew;
  // A model that was resumed from a site of some other run is worth nothing. A hub that serves has
  // every version that it ever showed, so a newer one is such a model too.
  if (!adopted_ && (!layout.Matches(layout_->tensors()).ok() ||
                    (version.number == version_.number && version != version_))) {
    return Move::kAnew;
  }
  return version.number < version_.number ? Move::kAnew : Move::kOn;
}

void RegionalModel::Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                            const Progress& progress) {
  const Move move = MoveOnto(*layout, version);
  if (move == Move::kAnew) {
    Reset(layout);
    must_start_ = true;
  }
  adopted_ = true;
  void_ = false;
  Hold(version, progress);
}

// Before the first adoption, a delta is closed only to be dropped.
ClosedDelta RegionalModel::Close() {
  for (const Launch& stranger : std::exchange(strangers_, {})) {
    if (!adopted_) delta_.Forget(stranger);
  }
  return delta_.Close(version_.number);
}

void RegionalModel::Enter(std::span<const SiteUpdate> updates, Instant now, Pass& pass) {
  const auto weights = delta_.Enter(updates, version_.number, now);
  for (std::size_t index = 0; index < updates.size(); ++index) {
    if (const auto& weight = weights[index]) {
      AddUpdate(pass, updates[index], weight->weight, weight->plain);
      const std::vector<float>& decay = updates[index].decay;
      decay_.resize(std::max(decay_.size(), decay.size()));
      AddScaled(decay, weight->weight, std::span(decay_).first(decay.size()));
    } else {
      pass.add_refused(updates[index].id);
    }
  }
}

void RegionalModel::Reset(const std::shared_ptr<const Layout>& layout) {
  layout_ = layout;
  delta_.Reset(layout);
  decay_.clear();
}

void RegionalModel::Hold(const Version& version, const Progress& progress) {
  version_ = version;
  progress_ = progress;
  delta_.SetRestore(progress.restore);
  must_measure_ = true;
}

Pass RegionalModel::Publish(Pass::Kind kind) {
  label_ = {version_, label_.hub_nonce, label_.round + 1, progress_, label_.earlier_rounds};
  coming_ = Publication{.layout = layout_, .label = label_, .difference = kind == Pass::FOLD};
  Pass pass;
  pass.set_kind(kind);
  pass.set_round(label_.round);
  pass.set_measure(std::exchange(must_measure_, false));
  return pass;
}

}  // namespace headwater::regional
