#include <algorithm>
#include <array>
#include <cmath>

#include "base/floats.h"
#include "base/layout.h"
#include "base/try.h"
#include "model/adamw.h"
#include "numeric/codec.h"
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

// Each stripe begins with its own copy of the marks, a vector, and of the marked matrix. Zeros lie
// between the two, so that the few marks of a version have all the bits of their codec's frames.
class Synthetic : public Workload {
 public:
  Synthetic(const SiteSettings& settings, std::vector<Range> stripes, std::uint64_t marks,
            std::uint64_t frame_values, Random random)
      : stripes_(std::move(stripes)),
        index_(settings.index),
        sites_(settings.sites),
        marks_(marks),
        schedule_{kStepDeviation, settings.decay_steps},
        random_(random),
        values_(settings.values),
        first_(values_ * settings.rank / settings.ranks),
        weights_(values_ * (settings.rank + 1) / settings.ranks - first_),
        pool_(kPoolValues + kRunValues) {
    std::uint64_t room = std::ranges::min(stripes_, {}, &Range::count).count - cells();
    gap_ = room >= 2 * frame_values ? frame_values : 0;
    room -= gap_;
    const std::uint64_t rows = std::min(kMostMarkedRows, room * 3 / 4 / kMarkedColumns);
    marked_rows_ = rows > 1 ? rows : 0;
    Random shared(settings.seed + (std::uint64_t{settings.rank} << 32));
    std::ranges::generate(pool_, [&] { return shared.Normal(); });
    for (const Range& stripe : stripes_) AddNoiseIn(stripe, shared, kInitialDeviation);
    std::ranges::generate(pool_, [&] { return random_.Normal(); });
  }

  [[nodiscard]] std::vector<TensorSpec> tensors() const override {
    std::vector<TensorSpec> tensors;
    for (std::size_t stripe = 0; stripe < stripes_.size(); ++stripe) {
      const std::string suffix = stripe == 0 ? "" : "." + std::to_string(stripe);
      tensors.push_back({"marks" + suffix, {cells()}});
      if (gap_ > 0) tensors.push_back({"gap" + suffix, {gap_}});
      if (marked_rows_ > 0) {
        tensors.push_back({"marks_matrix" + suffix, {marked_rows_, kMarkedColumns}});
      }
      AddLayers(WidthOf(values_), stripes_[stripe].count - cells() - gap_ - matrix_values(),
                tensors);
    }
    return tensors;
  }
  std::span<float> weights() override { return weights_; }
  [[nodiscard]] std::uint64_t first_value() const override { return first_; }
  [[nodiscard]] std::uint64_t marks() const override { return marks_; }

  Json Update(const StepContext& context) override {
    const auto deviation = static_cast<float>(schedule_.RateAt(context.run_step));
    const std::uint64_t mark = index_ * marks_ + context.site_step % marks_;
    const std::uint64_t pattern = context.site_step * sites_ + index_;
    for (const Range& stripe : stripes_) {
      for (float& cell : Held(stripe.first + mark, stripe.first + mark + 1)) cell += 1;
      AddPattern(Random(pattern), stripe.first + cells() + gap_);
      AddNoiseIn(stripe, random_, deviation);
    }
    return {{"mark", mark}, {"pattern", pattern}};
  }

 private:
  [[nodiscard]] std::uint64_t cells() const { return sites_ * marks_; }
  [[nodiscard]] std::uint64_t matrix_values() const { return marked_rows_ * kMarkedColumns; }

  // This rank's part of the model's values from `first` to `end`.
  std::span<float> Held(std::uint64_t first, std::uint64_t end) {
    const auto own = [this](std::uint64_t index) {
      return std::clamp(index, first_, first_ + weights_.size()) - first_;
    };
    return std::span(weights_).subspan(own(first), own(end) - own(first));
  }

  void AddNoiseIn(const Range& stripe, Random& random, float deviation) {
    const std::uint64_t matrix = stripe.first + cells() + gap_;
    AddNoise(random, deviation, Held(matrix + matrix_values(), stripe.end()));
  }

  // Each 16 bits of the stream, lowest first, make one value. The checker draws them again.
  void AddPattern(Random stream, std::uint64_t first) {
    if (Held(first, first + matrix_values()).empty()) return;
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < matrix_values(); ++index, bits >>= 16) {
      if (index % 4 == 0) bits = stream.Next();
      for (float& value : Held(first + index, first + index + 1)) {
        value += (static_cast<float>(bits & 0xFFFF) - 32767.5F) * 0x1p-24F;
      }
    }
  }

  void AddNoise(Random& random, float deviation, std::span<float> rest) {
    while (!rest.empty()) {
      const std::size_t count = std::min(kRunValues, rest.size());
      AddScaled(std::span(pool_).subspan(random.Below(kPoolValues), count),
                random.Below(2) == 0 ? deviation : -deviation, rest.first(count));
      rest = rest.subspan(count);
    }
  }

  std::vector<Range> stripes_;
  std::uint64_t index_;
  std::uint64_t sites_;
  std::uint64_t marks_;  // Cells for each site.
  std::uint64_t marked_rows_ = 0;
  std::uint64_t gap_ = 0;
  Schedule schedule_;
  Random random_;
  std::uint64_t values_;
  std::uint64_t first_;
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
  const std::uint64_t frame_values =
      std::min<std::uint64_t>(layout->shard(0).count, headwater::kTileValues);
  return {std::make_unique<Synthetic>(settings, std::move(stripes), marks, frame_values,
                                      SiteRandom(settings, earlier_steps))};
}

}  // namespace headwater::lab
