#include "region/head/regional_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "base/median.h"

namespace headwater::regional {

namespace {

using Pass = proto::RegionPass;
using Move = RegionalTier::Move;

void AddUpdate(Pass& pass, const SiteUpdate& update, float weight) {
  Pass::Weighted& weighted = *pass.add_updates();
  weighted.set_update(update.id);
  weighted.mutable_decay()->Add(update.decay.begin(), update.decay.end());
  weighted.set_weight(weight);
}

Pass Discard(const SiteUpdate& update) {
  Pass pass;
  pass.add_refused(update.id);
  return pass;
}

}  // namespace

RegionalModel::RegionalModel(const ClusterConfig& config, std::uint64_t hub_nonce)
    : max_staleness_(config.max_staleness), label_{.hub_nonce = hub_nonce} {}

Pass RegionalModel::KeepFirstWeights(const SiteUpdate& weights) {
  if (layout_) return Discard(weights);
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

Pass RegionalModel::Gather(std::span<const SiteUpdate> updates) {
  Pass pass;
  pass.set_kind(Pass::GATHER);
  Enter(updates, pass);
  return pass;
}

Pass RegionalModel::Fold(std::span<const SiteUpdate> updates, double seconds) {
  const bool has_gathered = RefuseGatheredIfStale();
  Pass pass = Publish(Pass::FOLD);
  Enter(updates, pass);
  double total_weight = 0;
  for (const Entry& entry : round_) {
    if (entry.outcome.refusal.empty()) total_weight += entry.weight;
  }
  for (Pass::Weighted& update : *pass.mutable_updates()) {
    update.set_weight(static_cast<float>(update.weight() / total_weight));
  }
  if (has_gathered) pass.set_gathered_weight(static_cast<float>(1 / total_weight));
  coming_.value().outcomes = Account(total_weight, seconds);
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
    screen_.SetWeights(std::sqrt(result.parameter_squares / count));
  }
  if (pass.digest()) coming_.value().digest = DigestOfParts(result.shards);
  return std::exchange(coming_, std::nullopt);
}

Move RegionalModel::MoveOnto(const Layout& layout, const Version& version) const {
  if (!layout_) return Move::kAnew;
  // A model that was resumed from a site of some other run is worth nothing.
  if (!adopted_ && (!layout.Matches(layout_->tensors()).ok() ||
                    (version.number == version_.number && version != version_))) {
    return Move::kAnew;
  }
  return version.number < version_.number ? Move::kNone : Move::kOn;
}

void RegionalModel::Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                            const Progress& progress) {
  const Move move = MoveOnto(*layout, version);
  HW_CHECK(move != Move::kNone);
  if (move == Move::kAnew) {
    Reset(layout);
    must_start_ = true;
  }
  adopted_ = true;
  Hold(version, progress);
}

std::optional<std::uint64_t> RegionalModel::open_base() const {
  if (!open_) return std::nullopt;
  return open_->base;
}

ClosedDelta RegionalModel::Close() {
  HW_CHECK(open_.has_value());
  ++sequence_;
  return std::exchange(open_, std::nullopt).value();
}

void RegionalModel::Enter(std::span<const SiteUpdate> updates, Pass& pass) {
  std::vector<UpdateSize> sizes;
  for (const SiteUpdate& update : updates) sizes.push_back(SizeOf(update));
  std::vector<std::string> refusals = screen_.Judge(sizes);

  for (std::size_t index = 0; index < updates.size(); ++index) {
    const SiteUpdate& update = updates[index];
    std::string& refusal = refusals[index];
    // A site that is slower than its region's rounds is not refused for it. It weighs less instead.
    const std::optional<std::uint64_t> base =
        update.rounds_covered > 1 ? std::nullopt : std::optional(update.base_version);
    if (refusal.empty()) refusal = CheckBase(base);
    if (update.layout != layout_) refusal = "the region's model was replaced";
    const auto rounds = static_cast<double>(update.rounds_covered);
    // Work that claims no tokens counts for almost nothing, but a round of it alone is not lost.
    const auto weight =
        static_cast<float>(static_cast<double>(std::max<std::uint64_t>(1, update.tokens)) / rounds);
    if (refusal.empty()) {
      AddUpdate(pass, update, weight);
    } else {
      pass.add_refused(update.id);
    }
    round_.push_back({.outcome = {update.site, update.sources, update.tokens, std::move(refusal)},
                      .weight = weight,
                      .steps = static_cast<double>(update.steps) / rounds,
                      .base_version = base});
  }
}

std::string RegionalModel::CheckBase(std::optional<std::uint64_t> base_version) const {
  if (!base_version || !TooStale(*base_version, version_.number, max_staleness_)) return {};
  return fmt::format("it is stale: it was trained from version {}, and the region holds {}",
                     *base_version, version_.number);
}

// A version may have come since they were summed, and a sum can't be taken apart.
bool RegionalModel::RefuseGatheredIfStale() {
  const auto stale = std::ranges::find_if(round_, [this](const Entry& entry) {
    return entry.outcome.refusal.empty() && !CheckBase(entry.base_version).empty();
  });
  if (stale == round_.end()) {
    return std::ranges::any_of(round_,
                               [](const Entry& entry) { return entry.outcome.refusal.empty(); });
  }
  const std::string refusal = fmt::format("it was summed with an update of \"{}\", and {}",
                                          stale->outcome.site, CheckBase(stale->base_version));
  for (Entry& entry : round_) {
    if (entry.outcome.refusal.empty()) entry.outcome.refusal = refusal;
  }
  return false;
}

std::vector<UpdateOutcome> RegionalModel::Account(double total_weight, double seconds) {
  std::vector<UpdateOutcome> outcomes;
  std::vector<double> steps;
  std::uint64_t tokens = 0;
  for (Entry& entry : std::exchange(round_, {})) {
    if (entry.outcome.refusal.empty()) {
      entry.outcome.sequence = sequence_;
      entry.outcome.share = static_cast<float>(entry.weight / total_weight);
      tokens += entry.outcome.tokens;
      steps.push_back(entry.steps);
    }
    outcomes.push_back(std::move(entry.outcome));
  }
  if (steps.empty()) return outcomes;
  if (!open_) open_ = ClosedDelta{.sequence = sequence_, .base = version_.number};
  open_->tokens += tokens;
  open_->seconds += seconds;
  open_->steps += LowerMedian(std::move(steps));
  return outcomes;
}

void RegionalModel::Reset(const std::shared_ptr<const Layout>& layout) {
  layout_ = layout;
  open_.reset();
  screen_ = Screen();
  for (Entry& entry : round_) entry.outcome.refusal = "the region's model was replaced";
}

void RegionalModel::Hold(const Version& version, const Progress& progress) {
  version_ = version;
  progress_ = progress;
  must_measure_ = true;
}

Pass RegionalModel::Publish(Pass::Kind kind) {
  label_ = {version_, label_.hub_nonce, label_.round + 1, progress_};
  coming_ = Publication{.layout = layout_, .label = label_, .difference = kind == Pass::FOLD};
  Pass pass;
  pass.set_kind(kind);
  pass.set_round(label_.round);
  pass.set_measure(std::exchange(must_measure_, false));
  return pass;
}

}  // namespace headwater::regional
