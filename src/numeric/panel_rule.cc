#include "numeric/panel_rule.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "base/check.h"
#include "numeric/kernels.h"
#include "numeric/prefetch.h"
#include "numeric/whitening.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/panel_rule.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using In = std::span<const float>;
using Out = std::span<float>;
constexpr std::size_t kSide = Strips::kSide;

// Some neighbours in a row, which are contiguous both in a panel's values and in its Strips.
struct Segment {
  std::size_t row;
  std::size_t column;
  std::size_t offset;
  std::size_t count;
};

// Visits those of `part` of the panel's values. It asks for the next row's places in `x`, since
// they are too far apart for the processor to foresee.
template <typename Visit>
HWY_INLINE void ForEachSegment(const Panel& panel, const Range& part, const Strips& x,
                               const Visit& visit) {
  const std::size_t columns = panel.columns();
  const std::size_t width = panel.tile == 1 ? columns : panel.tile;
  for (std::size_t offset = part.first; offset < part.end();) {
    const std::size_t tile = offset / (width * panel.tile);
    const std::size_t left = tile % (columns / width) * width;
    const std::size_t top = tile / (columns / width) * panel.tile;
    std::size_t column = left + offset % width;
    for (std::size_t row = top + offset / width % panel.tile; row < top + panel.tile; ++row) {
      while (column < left + width && offset < part.end()) {
        const std::size_t count =
            std::min({kSide - column % kSide, left + width - column, part.end() - offset});
        Prefetch(x.at(row, column) + kSide, kSide * sizeof(float));
        visit(Segment{row, column, offset, count});
        column += count;
        offset += count;
      }
      column = left;
    }
  }
}

template <typename Tag>
HWY_INLINE void AddTo(Tag d, float* sum, hn::Vec<Tag> value) {
  hn::StoreU(hn::Add(hn::LoadU(d, sum), value), d, sum);
}

// A sum for each row, kept as kSide running sums.
class RowSums {
 public:
  void Reset(std::size_t rows) { sums_.assign(rows * kSide, 0); }

  [[nodiscard]] float* row(std::size_t row) { return &sums_[row * kSide]; }
  [[nodiscard]] double Of(std::size_t row) const {
    const hn::CappedTag<float, kSide> d;
    auto total = hn::Zero(d);
    for (std::size_t at = 0; at < kSide; at += hn::Lanes(d)) {
      total = hn::Add(total, hn::LoadU(d, &sums_[row * kSide + at]));
    }
    return hn::GetLane(hn::SumOfLanes(d, total));
  }

 private:
  Floats sums_;
};

void AddToSumsKernel(In update, float weight, const RoundSums& sums) {
  const Out values = sums.values;
  const Out squares = sums.squares;
  const Out magnitudes = sums.magnitudes;
  ForEachVector(values.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const auto value = hn::LoadU(d, &update[at]);
    const auto term = hn::Mul(hn::Set(d, weight), value);
    hn::StoreU(hn::Add(hn::LoadU(d, &values[at]), term), d, &values[at]);
    hn::StoreU(hn::MulAdd(term, value, hn::LoadU(d, &squares[at])), d, &squares[at]);
    hn::StoreU(hn::Add(hn::LoadU(d, &magnitudes[at]), hn::Abs(term)), d, &magnitudes[at]);
  });
}

// What a thread knows of its panel between Take and Finish.
struct Taken {
  // It is k / n if k of n sites moved the row alike, and about 2 / pi of that if by noise.
  [[nodiscard]] double Movers(std::size_t row) const { return magnitudes.Of(row) / sizes.Of(row); }

  Strips x;            // The mean.
  RowSums means;       // Its squares.
  RowSums sizes;       // One update's squares.
  RowSums magnitudes;  // The squares of the mean magnitudes.
  RowSums whites;      // The squares of x, once it is whitened.
};

// If it were inlined, GCC would look the address up again in the innermost loops.
HWY_NOINLINE Taken& OwnTaken() {
  thread_local Taken taken;
  return taken;
}

// Until a panel is finished, a sum of -0 marks a value that no update moved.
template <typename Tag>
HWY_INLINE auto IsIdle(Tag d, hn::Vec<Tag> sum) {
  const hn::RebindToUnsigned<Tag> bits;
  return hn::RebindMask(d, hn::Eq(hn::BitCast(bits, sum), hn::BitCast(bits, hn::Set(d, -0.0F))));
}

void TakeKernel(const PanelStep& step, const RoundSums& sums) {
  const Panel& panel = step.panel;
  const Range part{step.taken, sums.values.size()};
  Taken& rows = OwnTaken();
  if (part.first == 0) {
    rows.x.Reshape(panel.rows, panel.columns());
    for (RowSums* each : {&rows.means, &rows.sizes, &rows.magnitudes}) {
      each->Reset(panel.rows);
    }
  }
  ForEachSegment(panel, part, rows.x, [&](const Segment& segment) HWY_ATTR {
    float* to = rows.x.at(segment.row, segment.column);
    float* values = &step.step[segment.offset];
    const float* square_sums = &sums.squares[segment.offset - part.first];
    const float* magnitudes = &sums.magnitudes[segment.offset - part.first];
    const std::array totals{rows.means.row(segment.row), rows.sizes.row(segment.row),
                            rows.magnitudes.row(segment.row)};
    ForEachVector(segment.count, [=, weight = sums.weight](auto d, std::size_t at) HWY_ATTR {
      const auto sum = hn::LoadU(d, values + at);
      const auto squares = hn::LoadU(d, square_sums + at);
      const auto magnitude = hn::LoadU(d, magnitudes + at);
      // Squares that are too small for fp32 leave a sum that isn't zero.
      const auto idle = hn::Eq(squares, hn::Zero(d));
      const auto mean = hn::IfThenZeroElse(idle, sum);
      const auto marked = hn::And(idle, hn::Eq(sum, hn::Zero(d)));
      hn::StoreU(hn::IfThenElse(marked, hn::Set(d, -0.0F), hn::Add(sum, hn::Zero(d))), d,
                 values + at);
      hn::StoreU(mean, d, to + at);
      AddTo(d, totals[0] + at, hn::Mul(mean, mean));
      AddTo(d, totals[1] + at, hn::Mul(hn::Set(d, weight), squares));
      AddTo(d, totals[2] + at, hn::Mul(magnitude, magnitude));
    });
  });
}

void SumSquaresOfRows(const Strips& x, RowSums& sizes) {
  sizes.Reset(x.rows());
  for (std::size_t column = 0; column < x.columns(); column += kSide) {
    for (std::size_t row = 0; row < x.rows(); ++row) {
      ForEachVector(
          kSide, [from = x.at(row, column), sum = sizes.row(row)](auto d, std::size_t at) HWY_ATTR {
            const auto value = hn::LoadU(d, from + at);
            AddTo(d, sum + at, hn::Mul(value, value));
          });
    }
  }
}

// A row's step is `plain` times its sum and `white` times its whitened mean.
struct Mix {
  float plain = 1;
  float white = 0;
};

std::vector<Mix> WhitenAndMix(const PanelRule& rule, std::size_t rows, Taken& sites) {
  std::vector<Mix> mixes(rows);
  double squares = 0;
  for (std::size_t row = 0; row < rows; ++row) squares += sites.means.Of(row);
  // Sizes that fp32 can't square are left as they are, like plain values.
  if (!(squares > 1e-30 && squares < 1e30)) return mixes;
  if (squares < 1 / kWhiteningRange || squares > kWhiteningRange) {
    Scale(static_cast<float>(1 / std::sqrt(squares)), sites.x.values());
  }
  Whiten(sites.x);

  SumSquaresOfRows(sites.x, sites.whites);
  for (std::size_t row = 0; row < rows; ++row) {
    const double for_idle_sites = std::max(1.0, rule.movers / sites.Movers(row));
    const double site_size = std::sqrt(sites.sizes.Of(row) * for_idle_sites);
    const double mean_size = std::sqrt(sites.means.Of(row));
    mixes[row].plain =
        site_size > 0 ? static_cast<float>(rule.plain * std::pow(mean_size / site_size, 2)) : 0;
    const double size = rule.white * site_size - rule.agreed * mean_size;
    const auto factor = static_cast<float>(size / std::sqrt(sites.whites.Of(row)));
    mixes[row].white = std::isfinite(factor) ? factor : 0;
  }
  return mixes;
}

void FinishKernel(const PanelStep& step, const PanelRule& rule) {
  Taken& taken = OwnTaken();
  const std::vector<Mix> mixes = WhitenAndMix(rule, step.panel.rows, taken);
  ForEachSegment(step.panel, {0, step.step.size()}, taken.x, [&](const Segment& segment) HWY_ATTR {
    const float* white = taken.x.at(segment.row, segment.column);
    float* values = &step.step[segment.offset];
    Prefetch(values + kPrefetchValues, kSide * sizeof(float));
    const Mix mix = mixes[segment.row];
    ForEachVector(segment.count, [=](auto d, std::size_t at) HWY_ATTR {
      const auto sum = hn::LoadU(d, values + at);
      auto value = hn::Mul(hn::Set(d, mix.plain), sum);
      value = hn::MulAdd(hn::Set(d, mix.white), hn::LoadU(d, white + at), value);
      hn::StoreU(hn::IfThenZeroElse(IsIdle(d, sum), value), d, values + at);
    });
  });
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(AddToSumsKernel);
HWY_EXPORT(TakeKernel);
HWY_EXPORT(FinishKernel);

void AddToSums(std::span<const float> update, float weight, const RoundSums& sums) {
  HWY_DYNAMIC_DISPATCH(AddToSumsKernel)(update, weight, sums);
}

void PanelStep::Take(const RoundSums& sums) {
  HW_CHECK(sums.values.data() == step.data() + taken && taken + sums.values.size() <= step.size());
  if (panel.rows > 0) HWY_DYNAMIC_DISPATCH(TakeKernel)(*this, sums);
  taken += sums.values.size();
}

void PanelStep::Finish(const PanelRule& rule) const {
  HW_CHECK(taken == step.size());
  if (panel.rows > 0) HWY_DYNAMIC_DISPATCH(FinishKernel)(*this, rule);
}

void MakeStep(const PanelRule& rule, const Panel& panel, const RoundSums& sums) {
  PanelStep step{panel, sums.values};
  step.Take(sums);
  step.Finish(rule);
}

}  // namespace headwater
#endif
