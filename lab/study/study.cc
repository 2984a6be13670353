#include "study/study.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/parallel.h"
#include "model/adamw.h"
#include "model/validation.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "study/update_rule.h"

namespace headwater::lab {
namespace {

constexpr double kDivergedLoss = 8;

class Study {
 public:
  Study(const StudySettings& settings, const Architecture& architecture, const Corpus& corpus)
      : settings_(settings),
        architecture_(architecture),
        corpus_(corpus),
        schedule_{settings.rate_factor * PeakRate(architecture), settings.decay_steps},
        initial_(architecture.InitialWeights(settings.seed)) {
    for (std::size_t region = 0; region < settings.sites.size(); ++region) {
      for (std::size_t index = 0; index < settings.sites[region]; ++index) {
        Random random(settings.seed, sites_.size() + 1);
        sites_.push_back({.data = {region, settings.sites.size(), settings.data_skew},
                          .slowdown = index == 0 ? settings.slowdown : 1,
                          .optimizer = AdamW(initial_.size(), Random(random.Next())),
                          .random = random,
                          .values = initial_,
                          .unsent = Floats(lossy() ? initial_.size() : 0, 0.0F)});
      }
    }
  }

  std::vector<LossPoint> RunRule() {
    UpdateRule rule(settings_.rule, initial_, RegionShares(), settings_.threads);
    std::vector<Floats> published(settings_.sites.size(), initial_);
    std::vector<Floats> steps = published;
    const std::vector<Panel> panels = Panels();
    for (int now = settings_.round_steps; now <= settings_.steps; now += settings_.round_steps) {
      ForEachSite([&](Site& site) { TrainRound(now, published[site.data.part], site); });
      ParallelFor(settings_.threads, steps.size() * panels.size(), [&](std::size_t index) {
        const std::size_t region = index / panels.size();
        const Panel& panel = panels[index % panels.size()];
        RoundStep(region, panel, published[region], rule.gain(), panel.values.Of(steps[region]));
      });
      rule.SetStepSize(StepSize(sites_.back(), published.back()));
      rule.CloseRound(now, steps);
      ParallelFor(settings_.threads, published.size(),
                  [&](std::size_t region) { Publish(rule.regional(region), published[region]); });
      if (!Record(now, {.step = rule.acknowledged_at(), .bits = rule.bits()},
                  rule.acknowledged())) {
        return curve_;
      }
    }
    rule.Close();
    Record(settings_.steps, {.step = rule.acknowledged_at(), .bits = rule.bits()},
           rule.acknowledged());
    return curve_;
  }

  // One optimizer on the mean gradient of all the batches that the sites finish in each step.
  std::vector<LossPoint> RunSynchronous() {
    Floats weights = initial_;
    AdamW optimizer(weights.size(), Random(settings_.seed));
    for (int now = 1; now <= settings_.steps; ++now) {
      ForEachSite([&](Site& site) { StoreGradient(now, weights, site); });
      ApplyMeanGradient(optimizer.Step(schedule_.RateAt(now - 1), weights));
      if (!Record(now, {.step = static_cast<double>(now)}, weights)) break;
    }
    return curve_;
  }

 private:
  struct Site {
    DataShare data;
    double slowdown = 1;
    AdamW optimizer;
    Random random;
    Floats values;  // Its weights, or its gradient in a synchronous run.
    Floats unsent;  // What the codec left of its last update.
    int steps = 0;
    int fresh_steps = 0;  // Those of the current round.
    double decay = 0;     // The share of each weight that their weight decay took.

    // Counts the steps that end by `now`, and returns how many are new.
    int AdvanceTo(int now) {
      fresh_steps = static_cast<int>(now / slowdown) - steps;
      steps += fresh_steps;
      return fresh_steps;
    }
  };

  [[nodiscard]] bool lossy() const { return settings_.lan_bits != kLossless.bits; }

  [[nodiscard]] std::vector<Panel> Panels() const {
    const Layout layout = *Layout::Of(architecture_.tensors());
    const std::uint32_t stripes = std::min(settings_.rule.stripes, layout.shards());
    std::vector<Panel> panels;
    for (StripeId stripe = 0; stripe < stripes; ++stripe) {
      std::ranges::copy(
          PanelsOf(layout, layout.StripeValues(stripe, stripes), settings_.rule.panel_rows),
          std::back_inserter(panels));
    }
    return panels;
  }

  static void LeaveCodingError(int bits, std::span<float> values) {
    Encode(LanCodec({static_cast<double>(bits)}, false), values);
  }

  // P += Q(R - P), which is R less the error.
  void Publish(const Floats& regional, Floats& published) const {
    Subtract(regional, published, published);
    LeaveCodingError(settings_.model_bits, published);
    Subtract(regional, published, published);
  }

  void ForEachSite(const std::function<void(Site&)>& work) {
    ParallelFor(settings_.threads, sites_.size(), [&](std::size_t index) { work(sites_[index]); });
  }

  [[nodiscard]] std::vector<float> RegionShares() const {
    std::vector<float> shares(settings_.sites.size());
    for (const Site& site : sites_) shares[site.data.part] += static_cast<float>(1 / site.slowdown);
    Scale(1 / std::accumulate(shares.begin(), shares.end(), 0.0F), shares);
    return shares;
  }

  // The site trains on until its region's model comes, and keeps what it did meanwhile.
  void TrainRound(int end, const Floats& regional, Site& site) const {
    const int start = end - settings_.round_steps;
    Floats correction(regional.size());
    Subtract(regional, site.values, correction);
    if (lossy()) AddScaled(site.unsent, 1, correction);
    site.decay = 0;
    const int early = TrainUntil(std::min(end, start + settings_.reply_steps), site);
    AddScaled(correction, 1, site.values);
    site.fresh_steps = early + TrainUntil(end, site);
    Scale(static_cast<float>(1 / (1 - site.decay)), site.values);  // The hub applies it.
    if (!lossy()) return;
    Subtract(site.values, regional, site.unsent);
    LeaveCodingError(settings_.lan_bits, site.unsent);
  }

  static double StepSize(const Site& site, const Floats& regional) {
    Floats update(regional.size());
    Subtract(site.values, regional, update);
    return std::sqrt(SumOfSquares(update)) / std::max(1, site.fresh_steps);
  }

  // Returns how many steps that took.
  int TrainUntil(int now, Site& site) const {
    Network network(architecture_);
    for (int left = site.AdvanceTo(now); left > 0; --left) {
      network.Forward(site.values, corpus_.TrainingBatch(site.data, site.random));
      const double rate = schedule_.RateAt(site.steps - left);
      network.Backward(site.values, site.optimizer.Step(rate, site.values));
      site.decay += rate * kWeightDecay * (1 - site.decay);
    }
    return site.fresh_steps;
  }

  // Each update is scaled to the round's mean number of steps, and weighs as much as its steps.
  void RoundStep(std::size_t region, const Panel& panel, const Floats& regional, float gain,
                 std::span<float> step) const {
    std::vector<const Site*> working;
    for (const Site& site : sites_) {
      if (site.data.part == region && site.fresh_steps > 0) working.push_back(&site);
    }
    float total_steps = 0;
    float squared_steps = 0;
    for (const Site* site : working) {
      total_steps += static_cast<float>(site->fresh_steps);
      squared_steps += static_cast<float>(site->fresh_steps * site->fresh_steps);
    }
    const Range& values = panel.values;
    thread_local Floats squares;
    thread_local Floats magnitudes;
    thread_local Floats update;
    magnitudes.assign(values.count, 0.0F);
    squares.assign(values.count, 0.0F);
    update.resize(values.count);
    std::ranges::fill(step, 0.0F);
    RoundSums sums{step, squares, magnitudes};
    float decay = 0;
    for (const Site* site : working) {
      const float weight = static_cast<float>(site->fresh_steps) / total_steps;
      const float scale = squared_steps / total_steps / static_cast<float>(site->fresh_steps);
      Subtract(values.Of(site->values), values.Of(regional), update);
      if (lossy()) AddScaled(values.Of(site->unsent), -1, update);
      Scale(scale, update);
      AddToSums(update, weight, sums);
      sums.weight += weight;
      decay += weight * scale * static_cast<float>(site->decay);
    }
    const RuleSettings& rule = settings_.rule;
    if (rule.whitens && rule.hub.whitens()) MakeStep(rule.panel, panel, sums);
    AddScaled(values.Of(regional), -decay / gain, step);
  }

  void StoreGradient(int now, const Floats& weights, Site& site) const {
    if (site.AdvanceTo(now) == 0) return;
    Network network(architecture_);
    network.Forward(weights, corpus_.TrainingBatch(site.data, site.random));
    network.Backward(weights, [&](std::size_t first, const float* gradient) {
      std::copy_n(gradient, kTileValues, &site.values[first]);
    });
  }

  void ApplyMeanGradient(const GradientSink& sink) const {
    const auto batches = static_cast<float>(
        std::ranges::count_if(sites_, [](const Site& site) { return site.fresh_steps > 0; }));
    for (Range tile{0, kTileValues}; tile.first < initial_.size(); tile.first = tile.end()) {
      std::vector<float> mean(kTileValues);
      for (const Site& site : sites_) {
        if (site.fresh_steps > 0) AddScaled(tile.Of(site.values), 1 / batches, mean);
      }
      sink(tile.first, mean.data());
    }
  }

  // False once the model has diverged.
  bool Record(int now, LossPoint point, const Floats& weights) {
    if (now < next_loss_at_ && now < settings_.steps) return true;
    next_loss_at_ = now + settings_.loss_every;
    point.loss = ValidationLoss(architecture_, corpus_, weights, settings_.threads);
    curve_.push_back(point);
    return point.loss < kDivergedLoss;
  }

  const StudySettings& settings_;
  const Architecture& architecture_;
  const Corpus& corpus_;
  Schedule schedule_;
  Floats initial_;
  std::vector<Site> sites_;
  std::vector<LossPoint> curve_;
  int next_loss_at_ = settings_.loss_every;
};

}  // namespace

Result<std::vector<LossPoint>> RunStudy(const StudySettings& settings) {
  const auto architecture = Architecture::Sized(settings.values);
  if (!architecture.ok()) return architecture.error();
  const auto corpus = Corpus::Open();
  if (!corpus.ok()) return corpus.error();
  Study study(settings, *architecture, *corpus);
  return settings.synchronous ? study.RunSynchronous() : study.RunRule();
}

}  // namespace headwater::lab
