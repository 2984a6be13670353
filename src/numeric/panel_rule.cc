#include "numeric/panel_rule.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "numeric/kernels.h"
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

template <typename Visit>
HWY_INLINE void ForEachSegment(const Panel& panel, const Visit& visit) {
  const std::size_t columns = panel.columns();
  const std::size_t width = panel.tile == 1 ? columns : panel.tile;
  std::size_t offset = 0;
  for (std::size_t top = 0; top < panel.rows; top += panel.tile) {
    for (std::size_t left = 0; left < columns; left += width) {
      for (std::size_t row = top; row < top + panel.tile; ++row) {
        for (std::size_t column = left; column < left + width;) {
          const std::size_t count = std::min(kSide - column % kSide, left + width - column);
          visit(Segment{row, column, offset, count});
          column += count;
          offset += count;
        }
      }
    }
  }
}

// A sum for each row, kept as kSide running sums.
class RowSums {
 public:
  explicit RowSums(std::size_t rows) : sums_(rows * kSide) {}

  template <typename Tag, typename Vector>
  HWY_INLINE void Add(Tag d, std::size_t row, std::size_t at, Vector value) {
    float* sum = &sums_[row * kSide + at];
    hn::StoreU(hn::Add(hn::LoadU(d, sum), value), d, sum);
  }
  [[nodiscard]] double Of(std::size_t row) const {
    double total = 0;
    for (std::size_t at = 0; at < kSide; ++at) total += sums_[row * kSide + at];
    return total;
  }

 private:
  std::vector<float> sums_;
};

void AddToSumsKernel(In update, float weight, Out values, Out squares) {
  ForEachVector(values.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const auto value = hn::LoadU(d, &update[at]);
    const auto term = hn::Mul(hn::Set(d, weight), value);
    hn::StoreU(hn::Add(hn::LoadU(d, &values[at]), term), d, &values[at]);
    hn::StoreU(hn::MulAdd(term, value, hn::LoadU(d, &squares[at])), d, &squares[at]);
  });
}

// Adds factor * weights to the values that some update moved.
void AddWhereMoved(In weights, float factor, const RoundSums& sums) {
  ForEachVector(weights.size(), [&](auto d, std::size_t at) HWY_ATTR {
    const auto term = hn::Mul(hn::Set(d, factor), hn::LoadU(d, &weights[at]));
    const auto idle = hn::Eq(hn::LoadU(d, &sums.squares[at]), hn::Zero(d));
    const auto value = hn::Add(hn::LoadU(d, &sums.values[at]), hn::IfThenZeroElse(idle, term));
    hn::StoreU(value, d, &sums.values[at]);
  });
}

// Writes the mean without its decay to `x`. Returns, for each row, the squares of one site's update
// without its decay: the sites' variance plus the square of that mean.
RowSums TakeMean(const Panel& panel, In weights, const RoundSums& sums, Strips& x) {
  RowSums sizes(panel.rows);
  ForEachSegment(panel, [&](const Segment& segment) HWY_ATTR {
    float* to = x.at(segment.row, segment.column);
    ForEachVector(segment.count, [&](auto d, std::size_t at) HWY_ATTR {
      const auto sum = hn::LoadU(d, &sums.values[segment.offset + at]);
      const auto squares = hn::LoadU(d, &sums.squares[segment.offset + at]);
      const auto weight = hn::LoadU(d, &weights[segment.offset + at]);
      const auto mean = hn::IfThenZeroElse(hn::Eq(squares, hn::Zero(d)),
                                           hn::MulAdd(hn::Set(d, sums.decay), weight, sum));
      const auto variance = hn::NegMulAdd(sum, sum, hn::Mul(hn::Set(d, sums.weight), squares));
      hn::StoreU(mean, d, to + at);
      sizes.Add(d, segment.row, at, hn::MulAdd(mean, mean, hn::Max(variance, hn::Zero(d))));
    });
  });
  return sizes;
}

RowSums SquaresOfRows(const Strips& x) {
  RowSums sizes(x.rows());
  for (std::size_t column = 0; column < x.columns(); column += kSide) {
    for (std::size_t row = 0; row < x.rows(); ++row) {
      ForEachVector(kSide, [&](auto d, std::size_t at) HWY_ATTR {
        const auto value = hn::LoadU(d, x.at(row, column) + at);
        sizes.Add(d, row, at, hn::Mul(value, value));
      });
    }
  }
  return sizes;
}

void MakeStepKernel(const PanelRule& rule, const Panel& panel, In weights, float gain,
                    const RoundSums& sums) {
  thread_local Strips x;
  double squares = 0;
  RowSums site_sizes(0);
  if (panel.rows > 0) {
    x.Reshape(panel.rows, panel.columns());
    site_sizes = TakeMean(panel, weights, sums, x);
    squares = SumOfSquares(x.values());
  }
  // Sizes that fp32 can't square are left as they are, like plain values.
  if (!(squares > 1e-30 && squares < 1e30)) {
    if (sums.decay != 0) AddWhereMoved(weights, sums.decay * (1 - 1 / gain), sums);
    return;
  }
  const RowSums mean_sizes = SquaresOfRows(x);
  Scale(static_cast<float>(1 / std::sqrt(squares)), x.values());
  Whiten(x);

  const RowSums white_sizes = SquaresOfRows(x);
  std::vector<float> factors(panel.rows);
  std::vector<float> plains(panel.rows);
  for (std::size_t row = 0; row < panel.rows; ++row) {
    const double site_size = std::sqrt(site_sizes.Of(row));
    const double mean_size = std::sqrt(mean_sizes.Of(row));
    plains[row] =
        site_size > 0 ? static_cast<float>(rule.plain * std::pow(mean_size / site_size, 2)) : 0;
    const double size = rule.white * site_size - rule.agreed * mean_size;
    const auto factor = static_cast<float>(size / std::sqrt(white_sizes.Of(row)));
    factors[row] = std::isfinite(factor) ? factor : 0;
  }
  ForEachSegment(panel, [&](const Segment& segment) HWY_ATTR {
    const float* white = x.at(segment.row, segment.column);
    const float plain = plains[segment.row];
    const float on_weights = sums.decay * (plain - 1 / gain);
    ForEachVector(segment.count, [&](auto d, std::size_t at) HWY_ATTR {
      float* value = &sums.values[segment.offset + at];
      auto step = hn::Mul(hn::Set(d, plain), hn::LoadU(d, value));
      step = hn::MulAdd(hn::Set(d, factors[segment.row]), hn::LoadU(d, white + at), step);
      step = hn::MulAdd(hn::Set(d, on_weights), hn::LoadU(d, &weights[segment.offset + at]), step);
      const auto idle = hn::Eq(hn::LoadU(d, &sums.squares[segment.offset + at]), hn::Zero(d));
      hn::StoreU(hn::IfThenZeroElse(idle, step), d, value);
    });
  });
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(AddToSumsKernel);
HWY_EXPORT(MakeStepKernel);

void AddToSums(std::span<const float> update, float weight, std::span<float> values,
               std::span<float> squares) {
  HWY_DYNAMIC_DISPATCH(AddToSumsKernel)(update, weight, values, squares);
}

void MakeStep(const PanelRule& rule, const Panel& panel, std::span<const float> weights, float gain,
              const RoundSums& sums) {
  HWY_DYNAMIC_DISPATCH(MakeStepKernel)(rule, panel, weights, gain, sums);
}

}  // namespace headwater
#endif
