#include <utility>

#include "base/try.h"
#include "model/adamw.h"
#include "model/network.h"
#include "site/workload.h"

namespace headwater::lab {
namespace {

// As real loops do, skip a batch whose loss is absurd: its gradient would ruin the moments.
constexpr float kAbsurdLoss = 20;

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

  void Prepare() override {
    loss_ = network_.Forward(weights_, corpus_.TrainingBatch(data_, random_));
  }

  Json Update(const StepContext& context) override {
    rate_ = 0;
    if (!context.poisoned && loss_ < kAbsurdLoss) {
      rate_ = schedule_.RateAt(context.run_step);
      network_.Backward(weights_, optimizer_.Step(rate_, weights_));
    }
    return {{"loss", loss_}};
  }

  [[nodiscard]] float decay() const override { return static_cast<float>(rate_ * kWeightDecay); }

 private:
  Architecture architecture_;
  Corpus corpus_;
  DataShare data_;
  Schedule schedule_;
  Random random_;
  Floats weights_;
  Network network_;
  AdamW optimizer_;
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
