#include <algorithm>
#include <array>
#include <cmath>

#include "base/floats.h"
#include "base/layout.h"
#include "base/try.h"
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
// The marked matrix is one panel of the update rule. It is wide, so that a round has no weak
// direction in which whitening would enlarge the codec's rounding.
constexpr std::uint64_t kMarkedColumns = 256;
constexpr std::uint64_t kMostMarkedRows = 64;

// A transformer's width, if it is 128 times its layers, as at 13B values. A layer has 12 squares.
std::uint64_t WidthOf(std::uint64_t values) {
  const auto width = static_cast<std::uint64_t>(std::cbrt(static_cast<double>(values) * 128 / 12));
  const std::uint64_t unit = width < 256 ? 16 : 128;
  return std::max(unit, (width + unit / 2) / unit * unit);
}

// Fills `count` values with a transformer's matrices. The last is cut short, and a vector ends
// them.
void AddLayers(std::uint64_t width, std::uint64_t count, std::vector<TensorSpec>& tensors) {
  const std::array<std::array<std::uint64_t, 2>, 4> layer = {
      {{3 * width, width}, {width, width}, {4 * width, width}, {width, 4 * width}}};
  for (std::size_t index = 0; count > 0; ++index) {
    const auto [rows, columns] = layer.at(index % layer.size());
    const std::uint64_t fitting = std::min(rows, count / columns);
    tensors.push_back(
        {"noise." + std::to_string(tensors.size()),
         fitting > 1 ? std::vector{fitting, columns} : std::vector<std::uint64_t>{count}});
    count -= fitting > 1 ? fitting * columns : count;
  }
}

// Each stripe begins with its own copy of the marks, a vector, and of the marked matrix.
class Synthetic : public Workload {
 public:
  Synthetic(const SiteSettings& settings, std::vector<Range> stripes, std::uint64_t marks,
            Random random)
      : stripes_(std::move(stripes)),
        index_(settings.index),
        sites_(settings.sites),
        marks_(marks),
        schedule_{kStepDeviation, settings.decay_steps},
        random_(random),
        weights_(settings.values),
        pool_(kPoolValues + kRunValues) {
    const std::uint64_t room = std::ranges::min(stripes_, {}, &Range::count).count - cells();
    const std::uint64_t rows = std::min(kMostMarkedRows, room * 3 / 4 / kMarkedColumns);
    marked_rows_ = rows > 1 ? rows : 0;
    Random shared(settings.seed);
    for (const Range& stripe : stripes_) {
      std::ranges::generate(NoiseIn(stripe), [&] { return kInitialDeviation * shared.Normal(); });
    }
    std::ranges::generate(pool_, [&] { return random_.Normal(); });
  }

  [[nodiscard]] std::vector<TensorSpec> tensors() const override {
    std::vector<TensorSpec> tensors;
    for (std::size_t stripe = 0; stripe < stripes_.size(); ++stripe) {
      const std::string suffix = stripe == 0 ? "" : "." + std::to_string(stripe);
      tensors.push_back({"marks" + suffix, {cells()}});
      if (marked_rows_ > 0) {
        tensors.push_back({"marks_matrix" + suffix, {marked_rows_, kMarkedColumns}});
      }
      AddLayers(WidthOf(weights_.size()), stripes_[stripe].count - cells() - matrix_values(),
                tensors);
    }
    return tensors;
  }
  std::span<float> weights() override { return weights_; }
  [[nodiscard]] std::uint64_t marks() const override { return marks_; }

  Json Update(const StepContext& context) override {
    const auto deviation = static_cast<float>(schedule_.RateAt(context.run_step));
    const std::uint64_t mark = index_ * marks_ + context.site_step % marks_;
    const std::uint64_t pattern = context.site_step * sites_ + index_;
    for (const Range& stripe : stripes_) {
      weights_[stripe.first + mark] += 1;
      AddPattern(Random(pattern), stripe.Of(weights_).subspan(cells(), matrix_values()));
      AddNoise(deviation, NoiseIn(stripe));
    }
    return {{"mark", mark}, {"pattern", pattern}};
  }

 private:
  [[nodiscard]] std::uint64_t cells() const { return sites_ * marks_; }
  [[nodiscard]] std::uint64_t matrix_values() const { return marked_rows_ * kMarkedColumns; }

  std::span<float> NoiseIn(const Range& stripe) {
    return stripe.Of(weights_).subspan(cells() + matrix_values());
  }

  // Each 16 bits of the stream, lowest first, make one value. The checker draws them again.
  static void AddPattern(Random stream, std::span<float> matrix) {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < matrix.size(); ++index, bits >>= 16) {
      if (index % 4 == 0) bits = stream.Next();
      matrix[index] += (static_cast<float>(bits & 0xFFFF) - 32767.5F) * 0x1p-24F;
    }
  }

  void AddNoise(float deviation, std::span<float> rest) {
    while (!rest.empty()) {
      const std::size_t count = std::min(kRunValues, rest.size());
      AddScaled(std::span(pool_).subspan(random_.Below(kPoolValues), count),
                random_.Below(2) == 0 ? deviation : -deviation, rest.first(count));
      rest = rest.subspan(count);
    }
  }

  std::vector<Range> stripes_;
  std::uint64_t index_;
  std::uint64_t sites_;
  std::uint64_t marks_;  // Cells for each site.
  std::uint64_t marked_rows_ = 0;
  Schedule schedule_;
  Random random_;
  Floats weights_;
  Floats pool_;
};

}  // namespace

Result<std::unique_ptr<Workload>> MakeSynthetic(const SiteSettings& settings,
                                                std::uint64_t earlier_steps) {
  const auto layout = Layout::Of({{"all", {settings.values}}});
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(settings.stripes));
  const std::uint64_t marks =
      std::min(settings.marks, settings.values / 2 / settings.stripes / settings.sites);
  std::vector<Range> stripes;
  for (StripeId stripe = 0; stripe < settings.stripes; ++stripe) {
    Range range = layout->StripeValues(stripe, settings.stripes);
    range.count = std::min(range.end(), settings.values) - range.first;
    if (marks == 0 || range.count < settings.sites * marks) {
      return Error{ErrorCode::kInvalid, "no room for marks in each stripe: give more --values"};
    }
    stripes.push_back(range);
  }
  return {std::make_unique<Synthetic>(settings, std::move(stripes), marks,
                                      SiteRandom(settings, earlier_steps))};
}

}  // namespace headwater::lab
