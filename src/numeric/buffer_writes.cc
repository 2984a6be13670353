#include "numeric/buffer_writes.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace headwater {
namespace {

// Steps store it. It is next to the stand-ins of numeric/buffer_values.h.
constexpr float kWrittenZero = 0x1.00010Ap-100F;

float ValueOf(float write) { return write == kWrittenZero ? 0 : write; }

template <typename Number>
Number Sum(std::span<const float> terms) {
  return std::accumulate(terms.begin(), terms.end(), Number{0});
}

template <typename Number>
void Split(Number value, std::span<float> terms) {
  for (float& term : terms) {
    term = static_cast<float>(value);
    value -= term;
  }
}

// Whether this member and the earlier ones have written all terms of a value.
bool IsWhole(std::span<const float> writes, std::span<const float> weights) {
  return std::ranges::count(writes, 0) == 0 &&
         std::cmp_equal(std::ranges::count(weights, weights[0]), weights.size());
}

template <typename Number>
void RebaseAs(std::span<const float> theirs, Number change, Number rounding, std::span<float> own) {
  const auto ours = Sum<Number>(own);
  const auto others = Sum<Number>(theirs);
  const Number gap = std::abs(others + change - ours);
  if (change == 0 && !(gap <= rounding)) {
    std::ranges::copy(theirs, own.begin());
  } else if (gap >
             rounding) {  // A value that isn't finite stays, so that the hub gets to refuse it.
    Split(std::clamp(others + change, std::min(ours, others), std::max(ours, others)), own);
  }
}

}  // namespace

void ToWrites(std::span<const float> changes, std::span<float> values) {
  HW_CHECK(changes.size() == values.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (values[at] == 0) values[at] = kWrittenZero;
    if (changes[at] == 0) values[at] = 0;
  }
}

void ApplyWrites(std::span<const float> writes, std::span<float> values) {
  HW_CHECK(writes.size() == values.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (writes[at] != 0) values[at] = ValueOf(writes[at]);
  }
}

// A running mean, so that of equal values is exactly that value.
void WriteMeans::Add(std::span<const float> writes, float weight) const {
  HW_CHECK(writes.size() == values.size() && writes.size() == weights.size() &&
           writes.size() == terms.size());
  if (!(weight > 0)) return;
  ForEachValue(terms, [&](const Range& value) {
    const bool discrete = terms[value.first].discrete;
    if (value.count > 1 && !discrete && IsWhole(value.Of(writes), value.Of(weights))) {
      long double written = 0;
      for (const float write : value.Of(writes)) written += ValueOf(write);
      for (float& sum : value.Of(weights)) sum += weight;
      const long double say = double{weight} / weights[value.first];
      return Split(std::lerp(Sum<long double>(value.Of(values)), written, say), value.Of(values));
    }
    for (std::size_t at = value.first; at < value.end(); ++at) {
      if (writes[at] == 0) continue;
      weights[at] += weight;
      const double say = discrete ? 1 : double{weight} / weights[at];
      values[at] =
          static_cast<float>(std::lerp(double{values[at]}, double{ValueOf(writes[at])}, say));
    }
  });
}

void AddChange(Term term, std::span<const float> before, std::span<const float> after,
               std::span<Ends> ends, std::span<float> change) {
  for (std::size_t at = 0; at < change.size(); ++at) {
    auto& [first, last] = ends[at];
    const bool goes_on = change[at] != 0 && change[at] == last - first;
    // A rebase since the last write has moved both ends.
    first = goes_on ? first + (before[at] - last) : before[at] - change[at];
    last = after[at];
    change[at] = term.discrete ? 1 : last - first;
    if (term.wide && change[at] == 0) change[at] = std::numeric_limits<float>::min();
  }
}

void Rebase(Term term, std::span<const float> theirs, std::span<const float> change,
            std::span<const float> sizes, std::span<float> own) {
  if (Sum<double>(sizes) >= kFirmChange || (term.discrete && Sum<double>(change) != 0)) return;
  const double rounding = 4 * std::numeric_limits<float>::epsilon() * Sum<double>(sizes);
  if (own.size() == 1) return RebaseAs<double>(theirs, change[0], rounding, own);
  RebaseAs<long double>(theirs, Sum<long double>(change), rounding, own);
}

void AddToChange(std::span<const float> more, std::span<float> change, std::span<float> sizes) {
  for (std::size_t at = 0; at < more.size(); ++at) {
    change[at] += more[at];
    sizes[at] += std::abs(more[at]);
  }
}

void RebaseAll(std::span<const Term> terms, std::span<const float> theirs,
               std::span<const float> change, std::span<const float> sizes, std::span<float> own) {
  ForEachValue(terms, [&](const Range& value) {
    Rebase(terms[value.first], value.Of(theirs), value.Of(change), value.Of(sizes), value.Of(own));
  });
}

}  // namespace headwater
