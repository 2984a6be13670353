#include <cmath>
#include <cstring>
#include <vector>

#include "base/digest.h"
#include "numeric/bit_stream.h"
#include "numeric/entropy_frame.h"
#include "numeric/rate_control.h"

namespace headwater::entropy {
namespace {

constexpr std::size_t kFixedBytes = sizeof(FrameHeader) + 8;  // With the coder's final states.
// A frame too short for its target still gets room to send a block.
constexpr double kTargetBitsMin = 64;
// Past this multiple of the target, blocks wait for the next run.
constexpr double kOvershootMax = 1.125;
constexpr std::size_t kOneBlockBytes = 80;

double TargetBits(double bits, std::size_t count) {
  return std::max(bits * static_cast<double>(count) - 8 * kFixedBytes, kTargetBitsMin);
}

template <typename T>
using Scratch = std::vector<T, UninitializedAllocator<T>>;

class FrameEncoder {
 public:
  FrameEncoder(std::span<float> values, DeadZone quantizer, std::size_t bytes_max)
      : values_(values),
        quantizer_(quantizer),
        chosen_(values.size() / kBlockValues),
        symbols_(values.size() / 2),
        sent_(values.size()),
        coded_(values.size() + 2 * chosen_.size() + kFixedBytes),
        plain_(bytes_max + kBlockBytesMax) {}

  // Encodes the blocks that fit in `budget_bits`, and returns the frame's size. Those from
  // `favoured` on are served first.
  std::size_t Try(double budget_bits, std::size_t favoured) {
    const double reserved_bits = favoured == 0 ? 0 : BitsFrom(favoured, budget_bits);
    plain_writer_ = BitWriter(plain_.data());
    symbol_count_ = 0;
    sent_count_ = 0;
    some_wait_ = false;
    QuantizedBlock block;
    int previous = kEmptyModel;
    for (std::size_t index = 0; index < chosen_.size(); ++index) {
      Quantize(&values_[index * kBlockValues], quantizer_, block);
      const Choice choice = ChooseModel(block, previous);
      const bool fits = choice.bits <= budget_bits - (index < favoured ? reserved_bits : 0);
      some_wait_ |= !fits;
      previous = fits ? choice.model : kEmptyModel;
      chosen_[index] = static_cast<std::uint8_t>(previous);
      if (previous == kEmptyModel) continue;
      budget_bits -= choice.bits;
      AddBlock(block, models_.all[previous], index * kBlockValues);
    }
    coded_stream_ = CodeSymbols();
    return sizeof(FrameHeader) + coded_stream_.size() + plain_stream().size();
  }

  [[nodiscard]] bool some_wait() const { return some_wait_; }

  // Writes the last try, and takes what it carries out of the values.
  void Commit(std::byte* out) {
    const FrameHeader header{.levels = Centroids(),
                             .coded_bytes = static_cast<std::uint16_t>(coded_stream_.size()),
                             .plain_bytes = static_cast<std::uint16_t>(plain_stream().size())};
    std::memcpy(out, &header, sizeof header);
    std::ranges::copy(plain_stream(), std::ranges::copy(coded_stream_, out + sizeof header).out);
    const LevelTable levels(header.levels);
    for (const auto [at, magnitude] : std::span(sent_).first(sent_count_)) {
      values_[at] -= std::copysign(levels.Of(magnitude), values_[at]);
    }
  }

 private:
  struct Sent {
    std::uint32_t at;
    std::uint32_t magnitude;
  };

  // What the blocks from `first` on take of `budget_bits`.
  [[nodiscard]] double BitsFrom(std::size_t first, double budget_bits) const {
    QuantizedBlock block;
    Choice choice;
    double bits = 0;
    for (std::size_t index = first; index < chosen_.size() && bits < budget_bits; ++index) {
      Quantize(&values_[index * kBlockValues], quantizer_, block);
      choice = ChooseModel(block, choice.model);
      bits += choice.bits;
    }
    return bits;
  }

  [[nodiscard]] ByteView plain_stream() const { return {plain_.data(), plain_writer_.end()}; }

  // Works on local copies of the members, which byte stores would otherwise force to memory.
  void AddBlock(const QuantizedBlock& block, const Model& model, std::size_t first) {
    const std::span symbols(&symbols_[symbol_count_], model.symbols);
    PackSymbols(block, model, symbols.data());
    Entries entries;
    Entry* end = entries.data();
    for (std::size_t at = 0; at < symbols.size(); ++at) end = model.Expand(symbols[at], at, end);

    BitWriter plain = plain_writer_;
    Sent* sent = sent_.data() + sent_count_;
    const float* values = &values_[first];
    const std::uint32_t escape = model.escape;
    for (const Entry entry : std::span(entries.data(), end)) {
      const std::uint32_t magnitude = block.magnitudes[entry.index];
      plain.Put(std::signbit(values[entry.index]) ? 1 : 0, 1);
      if (magnitude >= escape) plain.PutGolomb(magnitude - escape, model.escape_order);
      *sent++ = {static_cast<std::uint32_t>(first + entry.index), magnitude};
    }
    plain_writer_ = plain;
    sent_count_ = sent - sent_.data();
    symbol_count_ += symbols.size();
  }

  ByteView CodeSymbols() {
    std::byte* end = coded_.data() + coded_.size();
    RansWriter writer(end);
    const std::uint8_t* symbol = symbols_.data() + symbol_count_;
    for (std::size_t index = chosen_.size(); index-- > 0;) {
      const Model& model = models_.all[chosen_[index]];
      for (std::size_t left = model.symbols; left > 0; --left) writer.Put(model.table, *--symbol);
      writer.Put(models_.change,
                 ChangeOf(index == 0 ? kEmptyModel : chosen_[index - 1], chosen_[index]));
    }
    return {writer.Finish(), end};
  }

  [[nodiscard]] Levels Centroids() const {
    // Sums of how far values lie above their magnitudes, in steps: all, and those beyond 1.
    double all = 0;
    double beyond = 0;
    double beyond_count = 0;
    const double step = quantizer_.step;
    const double inverse = 1 / step;
    for (const auto [at, magnitude] : std::span(sent_).first(sent_count_)) {
      const double above = std::abs(values_[at]) * inverse - magnitude;
      const auto is_beyond = static_cast<double>(std::min(magnitude - 1, 1U));
      all += above;
      beyond += is_beyond * above;
      beyond_count += is_beyond;
    }
    const double one_count = static_cast<double>(sent_count_) - beyond_count;
    return {.one = static_cast<float>(step * (1 + (all - beyond) / std::max(one_count, 1.0))),
            .two = static_cast<float>(step * (2 + beyond / std::max(beyond_count, 1.0))),
            .step = quantizer_.step};
  }

  const Models& models_ = TheModels();
  std::span<float> values_;
  DeadZone quantizer_;
  Scratch<std::uint8_t> chosen_;  // Each block's model.
  Scratch<std::uint8_t> symbols_;
  Scratch<Sent> sent_;  // The values that are not zero.
  Bytes coded_;
  Bytes plain_;
  std::size_t symbol_count_ = 0;
  std::size_t sent_count_ = 0;
  bool some_wait_ = false;  // For the next run.
  BitWriter plain_writer_{nullptr};
  ByteView coded_stream_;
};

}  // namespace

std::size_t MaxFrameBytes(double bits, std::size_t count) {
  return kFixedBytes + kOneBlockBytes +
         static_cast<std::size_t>(kOvershootMax * TargetBits(bits, count) / 8);
}

float StepOfFrame(double bits, std::span<const float> values) {
  return ChooseQuantizer(values, LargestMagnitude(values), TargetBits(bits, values.size())).step;
}

std::size_t EncodeFrame(double bits, std::span<float> values, std::byte* out) {
  const float largest = LargestMagnitude(values);
  if (!std::isfinite(largest)) {
    std::ranges::fill(values, 0.0F);
    std::memset(out, 0, sizeof(FrameHeader));  // No valid frame has a level of zero.
    return sizeof(FrameHeader);
  }
  const std::size_t bytes_max = MaxFrameBytes(bits, values.size());
  FrameEncoder encoder(values, ChooseQuantizer(values, largest, TargetBits(bits, values.size())),
                       bytes_max);
  auto budget_bits = static_cast<double>(8 * (bytes_max - kFixedBytes));
  std::size_t size = encoder.Try(budget_bits, 0);
  if (encoder.some_wait() || size > bytes_max) {
    // Blocks take turns to wait, by chance, or the last ones might never be sent.
    const std::size_t favoured =
        DigestOf(std::as_bytes(values)).low % (values.size() / kBlockValues);
    // The budget is spent by estimates, so a frame can come out too long. An empty one always fits.
    while ((size = encoder.Try(budget_bits, favoured)) > bytes_max) budget_bits *= 0.9;
  }
  encoder.Commit(out);
  return size;
}

}  // namespace headwater::entropy
