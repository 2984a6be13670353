#include "region/regional_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/median.h"
#include "numeric/kernels.h"

namespace headwater::regional {

RegionalModel::RegionalModel(const ClusterConfig& config, std::uint64_t hub_nonce)
    : codec_{static_cast<double>(config.lan_bits)},
      max_staleness_(config.max_staleness),
      label_{.hub_nonce = hub_nonce} {}

std::optional<Publication> RegionalModel::Resume(const SiteUpdate& weights,
                                                 const RegionalLabel& label) {
  if (adopted_ || (vectors_ && label.version.number <= version_.number)) return std::nullopt;
  if (!vectors_) Reset(weights.layout);
  HW_CHECK(weights.layout->values() == vectors_->layout()->values());
  std::ranges::copy(Decode(weights), vectors_->regional().begin());
  Hold(label.version, label.progress);
  return PublishExactly();
}

bool RegionalModel::Adopt(const std::shared_ptr<const Layout>& layout, const Version& version,
                          const Progress& progress, const Predict& predict,
                          std::optional<Publication>& first) {
  // A model that was resumed from a site of some other run is worth nothing.
  const bool anew =
      !vectors_ || (!adopted_ && (!layout->Matches(vectors_->layout()->tensors()).ok() ||
                                  (version.number == version_.number && version != version_)));
  if (!anew && version.number < version_.number) return false;
  if (anew) Reset(layout);
  predict(vectors_->progress(), vectors_->regional());
  adopted_ = true;
  Hold(version, progress);
  if (anew) {
    first = PublishExactly();
    if (version.number == 0) first->digest = layout->DigestOfModel(vectors_->regional());
  }
  return true;
}

void RegionalModel::Revise(const Predict& predict) {
  if (adopted_) predict(vectors_.value().progress(), vectors_.value().regional());
}

void RegionalModel::Gather(std::span<const SiteUpdate> updates) {
  vectors_.value().Gather(Enter(updates));
}

Publication RegionalModel::Fold(std::span<const SiteUpdate> updates, double seconds) {
  DropGatheredIfStale();
  std::vector<WeightedUpdate> passed = Enter(updates);
  double total_weight = 0;
  for (const Entry& entry : round_) {
    if (entry.outcome.refusal.empty()) total_weight += entry.weight;
  }
  for (WeightedUpdate& update : passed) {
    update.weight = static_cast<float>(update.weight / total_weight);
  }
  if (total_weight == 0) vectors_.value().DropGathered();
  Publication publication = Label(
      total_weight == 0 ? vectors_.value().Publish()
                        : vectors_.value().Fold(passed, static_cast<float>(1 / total_weight)));
  publication.outcomes = Account(total_weight, seconds);
  return publication;
}

std::shared_ptr<const EncodedModel> RegionalModel::Whole() const {
  return std::make_shared<const EncodedModel>(
      EncodedModel{label_, true, vectors_.value().EncodePublished()});
}

std::optional<std::uint64_t> RegionalModel::open_base() const {
  if (!open_) return std::nullopt;
  return open_->base;
}

ClosedDelta RegionalModel::Close(const std::function<void(std::span<float>)>& take) {
  HW_CHECK(open_.has_value());
  take(vectors_.value().progress());
  ++sequence_;
  return std::exchange(open_, std::nullopt).value();
}

std::vector<WeightedUpdate> RegionalModel::Enter(std::span<const SiteUpdate> updates) {
  std::vector<UpdateSize> sizes;
  for (const SiteUpdate& update : updates) sizes.push_back(SizeOf(update));
  std::vector<std::string> refusals = screen_.Judge(sizes);

  std::vector<WeightedUpdate> passed;
  for (std::size_t index = 0; index < updates.size(); ++index) {
    const SiteUpdate& update = updates[index];
    std::string& refusal = refusals[index];
    // A site that is slower than its region's rounds is not refused for it. It weighs less instead.
    const std::optional<std::uint64_t> base =
        update.rounds_covered > 1 ? std::nullopt : std::optional(update.base_version);
    if (refusal.empty()) refusal = CheckBase(base);
    if (update.layout != vectors_.value().layout()) refusal = "the region's model was replaced";
    const auto rounds = static_cast<double>(update.rounds_covered);
    // Work that claims no tokens counts for almost nothing, but a round of it alone is not lost.
    const auto weight =
        static_cast<float>(static_cast<double>(std::max<std::uint64_t>(1, update.tokens)) / rounds);
    if (refusal.empty()) passed.push_back({&update, weight});
    round_.push_back({.outcome = {update.site, update.sources, update.tokens, std::move(refusal)},
                      .weight = weight,
                      .steps = static_cast<double>(update.steps) / rounds,
                      .base_version = base});
  }
  return passed;
}

std::string RegionalModel::CheckBase(std::optional<std::uint64_t> base_version) const {
  if (!base_version || !TooStale(*base_version, version_.number, max_staleness_)) return {};
  return fmt::format("it is stale: it was trained from version {}, and the region holds {}",
                     *base_version, version_.number);
}

// A version may have come since they were summed, and a sum can't be taken apart.
void RegionalModel::DropGatheredIfStale() {
  const auto stale = std::ranges::find_if(round_, [this](const Entry& entry) {
    return entry.outcome.refusal.empty() && !CheckBase(entry.base_version).empty();
  });
  if (stale == round_.end()) return;
  const std::string refusal = fmt::format("it was summed with an update of \"{}\", and {}",
                                          stale->outcome.site, CheckBase(stale->base_version));
  for (Entry& entry : round_) {
    if (entry.outcome.refusal.empty()) entry.outcome.refusal = refusal;
  }
  vectors_.value().DropGathered();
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
  vectors_.emplace(layout, codec_);
  open_.reset();
  screen_ = Screen();
  for (Entry& entry : round_) entry.outcome.refusal = "the region's model was replaced";
}

Publication RegionalModel::PublishExactly() {
  vectors_.value().PublishExactly();
  return Label({});
}

void RegionalModel::Hold(const Version& version, const Progress& progress) {
  version_ = version;
  progress_ = progress;
  const std::uint64_t count = vectors_.value().layout()->parameter_values();
  const double squares = SumOfSquares(vectors_.value().regional().first(count));
  screen_.SetWeights(count == 0 ? 0 : std::sqrt(squares / static_cast<double>(count)));
}

Publication RegionalModel::Label(std::vector<EncodedChunk> difference) {
  label_ = {version_, label_.hub_nonce, label_.round + 1, progress_};
  Publication publication{.layout = vectors_.value().layout(), .label = label_};
  if (!difference.empty()) {
    publication.difference =
        std::make_shared<const EncodedModel>(EncodedModel{label_, false, std::move(difference)});
  }
  return publication;
}

}  // namespace headwater::regional
