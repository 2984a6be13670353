#include "numeric/quiet_stretches.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/digest.h"
#include "numeric/dead_zone.h"
#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// The entropy codec's step follows the root mean square, and a Gaussian's largest value is this
// many times that.
constexpr double kLargestOverUsual = 3;
// A stretch that is less quiet than this waits only a few rounds.
constexpr int kLeastShift = 3;
constexpr int kMostShift = 24;

// In a full run the list then takes 0.03 bits a value.
std::size_t MostStretches(std::size_t count) { return 4 + count / 2048; }

float Largest(std::span<const float> values) {
  float largest = 0;
  for (const float value : values) largest = std::max(largest, std::abs(value));
  return largest;
}

// The parts of the tile that belong to different tensors. With `by_block`, those in whole blocks of
// their own are left out.
std::vector<Range> SharedParts(std::size_t count, Seams seams, bool by_block) {
  std::vector<Range> parts;
  auto seam = std::ranges::upper_bound(seams.at, seams.first);
  for (std::uint64_t first = 0, end = 0; first < count; first = end) {
    end = seam == seams.at.end() ? count : std::min(*seam++ - seams.first, count);
    const bool alone = by_block ? (first | end) % kBlockValues == 0 : end - first == count;
    if (!alone) parts.push_back({first, end - first});
  }
  return parts;
}

}  // namespace

QuietStretches QuietStretches::Find(std::span<const float> values, Seams seams,
                                    std::optional<double> entropy_bits) {
  const bool by_block = !entropy_bits;
  const std::vector<Range> parts = SharedParts(values.size(), seams, by_block);
  const double squares = parts.empty() ? 0 : SumOfSquares(values);
  if (squares == 0 || !std::isfinite(squares)) return {};
  const double usual =
      by_block ? entropy::LargestMagnitude(values)
               : kLargestOverUsual * std::sqrt(squares / static_cast<double>(values.size()));

  QuietStretches found;
  std::optional<double> goal;
  for (const Range& part : parts) {
    const float largest = Largest(part.Of(values));
    if (largest == 0 || std::round(std::log2(usual / largest)) < kLeastShift) continue;
    // What stays behind is scaled to the same size next time, so this must clear the bin of zero.
    if (!goal)
      goal =
          by_block ? usual : std::max<double>(usual, entropy::StepOfFrame(*entropy_bits, values));
    const double shift = std::round(std::log2(*goal / largest));
    found.stretches_.push_back({static_cast<std::uint16_t>(part.first),
                                static_cast<std::uint16_t>(part.end() - 1),
                                static_cast<std::uint8_t>(std::min<double>(shift, kMostShift))});
  }
  if (const std::size_t most = MostStretches(values.size()); found.stretches_.size() > most) {
    // They take turns, by chance. A stretch makes its neighbours' step coarser, so under any order
    // of merit the same ones would wait for ever.
    const std::size_t first =
        DigestOf(std::as_bytes(std::span(&squares, 1))).low % found.stretches_.size();
    const auto begin = found.stretches_.begin();
    std::rotate(begin, begin + static_cast<std::ptrdiff_t>(first), found.stretches_.end());
    found.stretches_.resize(most);
  }
  return found;
}

std::size_t QuietStretches::MaxBytes(std::size_t count) {
  // Any part of a run may have all of that run's stretches.
  return 1 + MostStretches(std::max<std::size_t>(count, kRunValues)) * sizeof(Stretch);
}

std::size_t QuietStretches::BytesOf(ByteView bytes) {
  return 1 + (bytes.empty() ? 0 : std::to_integer<std::size_t>(bytes.front()) * sizeof(Stretch));
}

std::optional<QuietStretches> QuietStretches::Read(ByteView& bytes, std::size_t count) {
  const std::size_t size = BytesOf(bytes);
  if (size > bytes.size()) return std::nullopt;
  QuietStretches read;
  for (std::size_t at = 1; at < size; at += sizeof(Stretch)) {
    Stretch each{};
    std::memcpy(&each, &bytes[at], sizeof each);
    if (each.first > each.last || each.last >= count || each.shift > kMostShift)
      return std::nullopt;
    if (each.shift != 0) read.stretches_.push_back(each);
  }
  bytes = bytes.subspan(size);
  return read;
}

std::size_t QuietStretches::Write(std::size_t least_bytes, std::byte* out) const {
  const ByteView list = std::as_bytes(std::span(stretches_));
  const std::size_t size = std::max(least_bytes, 1 + list.size());
  out[0] = static_cast<std::byte>((size - 1) / sizeof(Stretch));
  std::fill(std::ranges::copy(list, out + 1).out, out + size, std::byte{0});
  return size;
}

QuietStretches QuietStretches::Packed(const Blocks& kept) const {
  const auto kept_before = [&](std::size_t value) {
    const std::size_t block = value / kBlockValues;
    const bool inside = block < kept.size() && kept[block];
    return CountBelow(kept, block) * kBlockValues + (inside ? value % kBlockValues : 0);
  };
  QuietStretches packed;
  for (const Stretch& each : stretches_) {
    const std::size_t first = kept_before(each.first);
    const std::size_t end = kept_before(each.last + std::size_t{1});
    if (first == end) continue;
    packed.stretches_.push_back(
        {static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(end - 1), each.shift});
  }
  return packed;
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
