#include "numeric/quiet_stretches.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "numeric/kernels.h"

namespace headwater {
namespace {

// A stretch's largest value is brought to this many times the frame's root mean square, as a
// Gaussian's is.
constexpr double kUsualLargest = 3;
// A stretch that is less quiet than this waits only a few versions.
constexpr int kLeastShift = 3;
constexpr int kMostShift = 24;
// At 1.2 bits a value, this keeps the list to 3% of a frame. The quietest stretches go first, so
// the others' turn comes.
constexpr std::size_t kValuesPerStretch = 1024;

}  // namespace

QuietStretches QuietStretches::Find(std::span<const float> values, std::uint64_t first,
                                    std::span<const std::uint64_t> seams) {
  auto seam = std::ranges::upper_bound(seams, first);
  if (seam == seams.end() || *seam >= first + values.size()) return {};
  const double usual =
      kUsualLargest * std::sqrt(SumOfSquares(values) / static_cast<double>(values.size()));
  if (!std::isfinite(usual)) return {};

  QuietStretches found;
  for (std::size_t from = 0, end = 0; from < values.size(); from = end) {
    end = seam == seams.end() ? values.size() : std::min(*seam++ - first, values.size());
    float largest = 0;
    for (const float value : values.subspan(from, end - from)) {
      largest = std::max(largest, std::abs(value));
    }
    const double shift = largest == 0 ? 0 : std::round(std::log2(usual / largest));
    if (shift < kLeastShift) continue;
    found.stretches_.push_back({static_cast<std::uint16_t>(from),
                                static_cast<std::uint16_t>(end - 1),
                                static_cast<std::uint8_t>(std::min<double>(shift, kMostShift))});
  }
  if (const std::size_t most = 1 + values.size() / kValuesPerStretch;
      found.stretches_.size() > most) {
    std::ranges::stable_sort(found.stretches_, std::greater(), &Stretch::shift);
    found.stretches_.resize(most);
  }
  return found;
}

std::optional<QuietStretches> QuietStretches::Read(ByteView& bytes, std::size_t count) {
  if (bytes.empty()) return std::nullopt;
  QuietStretches read;
  read.stretches_.resize(std::to_integer<std::size_t>(bytes.front()));
  const std::span<std::byte> list = std::as_writable_bytes(std::span(read.stretches_));
  if (bytes.size() <= list.size()) return std::nullopt;
  std::ranges::copy(bytes.subspan(1, list.size()), list.begin());
  bytes = bytes.subspan(1 + list.size());
  const auto fits = [count](const Stretch& each) {
    return each.first <= each.last && each.last < count && each.shift <= kMostShift;
  };
  return std::ranges::all_of(read.stretches_, fits) ? std::optional(std::move(read)) : std::nullopt;
}

void QuietStretches::AppendTo(Bytes& bytes) const {
  bytes.push_back(static_cast<std::byte>(stretches_.size()));
  const ByteView list = std::as_bytes(std::span(stretches_));
  bytes.insert(bytes.end(), list.begin(), list.end());
}

void QuietStretches::Amplify(std::span<float> values) const { Shift(1, values); }

void QuietStretches::Restore(std::span<float> values) const { Shift(-1, values); }

void QuietStretches::Shift(int sign, std::span<float> values) const {
  for (const Stretch& each : stretches_) {
    Scale(std::ldexp(1.0F, sign * each.shift),
          values.subspan(each.first, each.last + 1 - each.first));
  }
}

}  // namespace headwater
