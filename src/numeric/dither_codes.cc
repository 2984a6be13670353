// Stored runs depend on every bit of this, so it uses only what IEEE 754 rounds exactly.
#include "numeric/dither_codes.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>
#include <vector>

namespace headwater::dither {
namespace {

constexpr std::array kDegreesOfFreedom{2, 6, 32};
constexpr int kOffsetsInClass = 4;

using Weights = std::array<std::uint32_t, kSymbols>;
using Lengths = std::array<int, kSymbols>;

// The chance that Student's t exceeds `edge`, for even degrees of freedom.
double Tail(int degrees, double edge) {
  const double sine = edge / std::sqrt(degrees + edge * edge);
  double sum = 0;
  double term = 1;
  for (int index = 1; index <= degrees / 2; ++index) {
    sum += term;
    term = term * (1 - sine * sine) * (2 * index - 1) / (2 * index);
  }
  return (1 - sine * sum) / 2;
}

// Of each digit, for a value whose dither is in the class `field`.
std::vector<double> DigitChances(int fields, std::size_t model, int field) {
  double size = fields == 4 ? 0.08 : 0.35;
  for (std::size_t step = 0; step < model / 3; ++step) size *= 1.26;
  const int degrees = kDegreesOfFreedom[model % 3];
  std::vector<double> chances(std::size_t{1} << (8 / fields));
  for (int sample = 0; sample < kOffsetsInClass; ++sample) {
    const double offset = (field + (sample + 0.5) / kOffsetsInClass) / (2 * fields);
    const auto beyond = [&](std::size_t edge) {
      const double middle = static_cast<double>(edge) / 2;
      return Tail(degrees, (edge % 2 == 0 ? middle + 0.5 - offset : middle + offset) / size);
    };
    double left = 1;
    for (std::size_t digit = 0; digit < chances.size(); ++digit) {
      const double above = digit + 1 < chances.size() ? beyond(digit) + beyond(digit + 1) : 0;
      chances[digit] += std::max(0.0, left - above) / kOffsetsInClass;
      left = above;
    }
  }
  return chances;
}

std::array<std::size_t, kSymbols> SymbolsBy(const auto& keys) {
  std::array<std::size_t, kSymbols> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t symbol) { return keys[symbol]; });
  return order;
}

// Of equal weights, the lower symbol is joined first, and a symbol before a subtree.
Lengths HuffmanLengths(const Weights& weights) {
  constexpr std::size_t kNodes = 2 * kSymbols - 1;
  const auto order = SymbolsBy(weights);
  std::array<std::uint32_t, kNodes> weight{};
  std::array<std::size_t, kNodes> parent{};
  for (std::size_t leaf = 0; leaf < kSymbols; ++leaf) weight[leaf] = weights[order[leaf]];
  std::size_t leaf = 0;
  std::size_t subtree = kSymbols;
  for (std::size_t node = kSymbols; node < kNodes; ++node) {
    for (int child = 0; child < 2; ++child) {
      const bool is_leaf = leaf < kSymbols && (subtree == node || weight[leaf] <= weight[subtree]);
      const std::size_t taken = is_leaf ? leaf++ : subtree++;
      weight[node] += weight[taken];
      parent[taken] = node;
    }
  }
  std::array<int, kNodes> depth{};
  for (std::size_t node = kNodes - 1; node-- > 0;) depth[node] = depth[parent[node]] + 1;
  Lengths lengths{};
  for (leaf = 0; leaf < kSymbols; ++leaf) lengths[order[leaf]] = depth[leaf];
  return lengths;
}

Lengths LengthsOf(int fields, std::size_t model) {
  std::array<double, kSymbols> chances{};
  chances.fill(1);
  for (int field = 0; field < fields; ++field) {
    const std::vector<double> digits = DigitChances(fields, model, field);
    for (std::size_t symbol = 0; symbol < kSymbols; ++symbol) {
      chances[symbol] *= digits[(symbol >> (8 / fields * field)) % digits.size()];
    }
  }
  for (int total = 1 << kCodeBitsMax;; total /= 2) {
    Weights weights{};
    std::ranges::transform(chances, weights.begin(), [total](double chance) {
      return std::max(1U, static_cast<std::uint32_t>(chance * total));
    });
    const Lengths lengths = HuffmanLengths(weights);
    if (std::ranges::max(lengths) <= kCodeBitsMax) return lengths;
  }
}

void Repeat(Code::Entry entry, std::size_t bits, int length, auto& table) {
  for (; bits < table.size(); bits += std::size_t{1} << length) table[bits] = entry;
}

// The canonical code: words count up, by length and then by symbol.
void Assign(const Lengths& lengths, Code& code) {
  constexpr int kFirstLooks = 1 << kFirstLookBits;
  int next = 0;  // Aligned to the left of kCodeBitsMax bits.
  for (const std::size_t symbol : SymbolsBy(lengths)) {
    const int length = lengths[symbol];
    std::uint16_t bits = 0;
    for (int bit = 0; bit < length; ++bit) bits |= ((next >> (kCodeBitsMax - 1 - bit)) & 1) << bit;
    code.words[symbol] = {bits, static_cast<std::uint16_t>(length)};
    const Code::Entry entry{static_cast<std::uint8_t>(length), static_cast<std::uint8_t>(symbol)};
    if (length <= kFirstLookBits) {
      Repeat(entry, bits, length, code.first);
    } else {
      const auto row = static_cast<std::uint8_t>(kFirstLooks - 1 - (next >> kSecondLookBits));
      code.first[bits % kFirstLooks] = {0, row};
      Repeat(entry, bits >> kFirstLookBits, length - kFirstLookBits, code.second[row]);
    }
    next += 1 << (kCodeBitsMax - length);
  }
}

std::unique_ptr<const Codes> Build(int fields) {
  auto codes = std::make_unique<Codes>();
  for (std::size_t model = 0; model < kModels; ++model) {
    const Lengths lengths = LengthsOf(fields, model);
    Assign(lengths, codes->of_model[model]);
    for (std::size_t symbol = 0; symbol < kSymbols; ++symbol) {
      codes->lengths[symbol][model] = static_cast<std::int16_t>(lengths[symbol]);
    }
  }
  return codes;
}

}  // namespace

const Codes& CodesOf(int fields) {
  // They are never freed, since a thread may still be coding when the process exits.
  static const std::array codes{Build(2).release(), Build(4).release()};
  return *codes[fields / 4];
}

}  // namespace headwater::dither
