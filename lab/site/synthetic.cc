#include <algorithm>

#include "base/floats.h"
#include "model/adamw.h"
#include "numeric/kernels.h"
#include "site/workload.h"

namespace headwater::lab {
namespace {

constexpr float kInitialDeviation = 0.02F;
constexpr double kStepDeviation = 1e-3;
// Noise is copied in runs from random places in a pool, which costs no more than a pass over the
// weights. No codec that works on a shard at a time can tell it from fresh noise.
constexpr std::size_t kPoolValues = 32'768;
constexpr std::size_t kRunValues = 2048;

class Synthetic : public Workload {
 public:
  Synthetic(const SiteSettings& settings, std::uint64_t marks, Random random)
      : sites_(settings.sites),
        marks_(marks),
        first_mark_(settings.index * marks),
        schedule_{kStepDeviation, settings.decay_steps},
        random_(random),
        weights_(settings.values),
        pool_(kPoolValues + kRunValues) {
    Random shared(settings.seed);
    std::ranges::generate(noise(), [&] { return kInitialDeviation * shared.Normal(); });
    std::ranges::generate(pool_, [&] { return random_.Normal(); });
  }

  [[nodiscard]] std::vector<TensorSpec> tensors() const override {
    return {{"marks", {sites_, marks_}}, {"noise", {weights_.size() - sites_ * marks_}}};
  }
  std::span<float> weights() override { return weights_; }
  [[nodiscard]] std::uint64_t marks() const override { return marks_; }

  Json Update(const StepContext& context) override {
    const auto deviation = static_cast<float>(schedule_.RateAt(context.run_step));
    for (std::span<float> rest = noise(); !rest.empty();) {
      const std::size_t count = std::min(kRunValues, rest.size());
      AddScaled(std::span(pool_).subspan(random_.Below(kPoolValues), count),
                random_.Below(2) == 0 ? deviation : -deviation, rest.first(count));
      rest = rest.subspan(count);
    }
    const std::uint64_t mark = first_mark_ + context.site_step % marks_;
    weights_[mark] += 1;
    return {{"mark", mark}};
  }

 private:
  std::span<float> noise() { return std::span(weights_).subspan(sites_ * marks_); }

  std::uint64_t sites_;
  std::uint64_t marks_;
  std::uint64_t first_mark_;
  Schedule schedule_;
  Random random_;
  Floats weights_;
  Floats pool_;
};

}  // namespace

Result<std::unique_ptr<Workload>> MakeSynthetic(const SiteSettings& settings,
                                                std::uint64_t earlier_steps) {
  const std::uint64_t marks = std::min(settings.marks, settings.values / 2 / settings.sites);
  if (marks == 0) {
    return Error{ErrorCode::kInvalid, "no room for marks: --values must be at least twice --sites"};
  }
  return {std::make_unique<Synthetic>(settings, marks, SiteRandom(settings, earlier_steps))};
}

}  // namespace headwater::lab
