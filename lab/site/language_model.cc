#include <algorithm>
#include <array>
#include <utility>

#include "base/try.h"
#include "model/adamw.h"
#include "model/network.h"
#include "site/workload.h"

namespace headwater::lab {
namespace {

// As real loops do, skip a batch whose loss is absurd: its gradient would ruin the moments.
constexpr float kAbsurdLoss = 20;
// The most that Adam's step can be, with betas of 0.9 and 0.99.
constexpr double kStepPerRate = 2.35;
constexpr std::size_t kFactors = 1U << 16U;

// What a broken site multiplies a value of its gradient by.
float FactorOf(Break broken, Random& random) {
  if (broken == Break::kFlip) return -1;
  if (broken == Break::kRandom) return random.Below(2) == 0 ? 1 : -1;
  return random.Below(100) == 0 ? 1e4F * random.Normal() : 1;
}

class LanguageModel : public Workload {
 public:
  LanguageModel(const SiteSettings& settings, const Architecture& architecture, Corpus corpus,
                Random random)
      : architecture_(architecture),
        corpus_(std::move(corpus)),
        data_(settings.data),
        schedule_{PeakRate(architecture), settings.decay_steps},
        random_(random),
        weights_(architecture.InitialWeights(settings.seed)),
        network_(architecture),
        optimizer_(weights_.size(), Random(random_.Next())) {}

  [[nodiscard]] std::vector<TensorSpec> tensors() const override { return architecture_.tensors(); }
  std::span<float> weights() override { return weights_; }

  [[nodiscard]] double largest_step() const override { return kStepPerRate * schedule_.peak_rate; }

  void Prepare(Break broken) override {
    loss_ = network_.Forward(
        weights_, broken == Break::kGarbage ? Garbage() : corpus_.TrainingBatch(data_, random_));
  }

  Json Update(const StepContext& context) override {
    rate_ = 0;
    if (!context.poisoned && loss_ < kAbsurdLoss) {
      rate_ = schedule_.RateAt(context.run_step);
      network_.Backward(weights_, Spoiled(context.broken, optimizer_.Step(rate_, weights_)));
    }
    return {{"loss", loss_}};
  }

  [[nodiscard]] float decay() const override { return static_cast<float>(rate_ * kWeightDecay); }

 private:
  Batch Garbage() {
    std::ranges::generate(garbage_,
                          [this] { return static_cast<char>(random_.Below(kVocabulary)); });
    Batch batch;
    for (std::size_t at = 0; at < batch.size(); ++at) {
      batch.at(at) = {&garbage_.at(at), kContextBytes + 1};
    }
    return batch;
  }

  GradientSink Spoiled(Break broken, GradientSink sink) {
    if (broken == Break::kNone || broken == Break::kGarbage) return sink;
    // Fresh dice for each value would take longer than the step.
    std::vector<float> factors(kFactors + kTileValues);
    std::ranges::generate(factors, [&] { return FactorOf(broken, random_); });
    return [this, factors = std::move(factors), sink = std::move(sink)](std::size_t first,
                                                                        const float* gradient) {
      alignas(64) std::array<float, kTileValues> spoiled{};
      std::transform(gradient, gradient + kTileValues, &factors[random_.Below(kFactors)],
                     spoiled.begin(), std::multiplies());
      sink(first, spoiled.data());
    };
  }

  Architecture architecture_;
  Corpus corpus_;
  DataShare data_;
  Schedule schedule_;
  Random random_;
  Floats weights_;
  Network network_;
  AdamW optimizer_;
  std::array<char, kBatchTokens + kContextBytes> garbage_{};
  float loss_ = 0;
  double rate_ = 0;
};

}  // namespace

Result<std::unique_ptr<Workload>> MakeLanguageModel(const SiteSettings& settings,
                                                    std::uint64_t earlier_steps) {
  const auto architecture = Architecture::Sized(settings.values);
  HW_TRY(architecture);
  const auto corpus = Corpus::Open();
  HW_TRY(corpus);
  return {std::make_unique<LanguageModel>(settings, *architecture, *corpus,
                                          SiteRandom(settings, earlier_steps))};
}

}  // namespace headwater::lab
