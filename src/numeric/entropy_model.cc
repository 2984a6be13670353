// The tables use only + - * / and sqrt on doubles, which give the same bits everywhere.
#include "numeric/entropy_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>
#include <vector>

#include "numeric/bit_stream.h"

namespace headwater::entropy {
namespace {

using Chances = std::vector<double>;

void Normalize(Chances& chances) {
  const double total = std::accumulate(chances.begin(), chances.end(), 0.0);
  for (double& chance : chances) chance /= total;
}

// The chance of each magnitude under a sampled Gaussian, or a Student's t with 3 degrees of
// freedom.
Chances Shape(bool heavy, double spread, std::size_t magnitudes) {
  Chances chances(magnitudes);
  chances[0] = 0.5;  // It has one sign.
  const double decay = spread / (1 + spread);
  double gaussian = 1;
  double factor = decay;
  for (std::size_t magnitude = 1; magnitude < magnitudes && (heavy || gaussian > 1e-30);
       ++magnitude) {
    if (heavy) {
      const double root = spread / (spread + static_cast<double>(magnitude * magnitude));
      chances[magnitude] = root * root;
    } else {
      gaussian *= factor;  // decay ^ (magnitude ^ 2)
      factor *= decay * decay;
      chances[magnitude] = gaussian;
    }
  }
  Normalize(chances);
  return chances;
}

Chances ShapeWithMean(bool heavy, double mean) {
  double low = 0x1p-10;
  double high = 0x1p22;
  Chances chances;
  for (int round = 0; round < 12; ++round) {
    const double spread = std::sqrt(low * high);
    chances = Shape(heavy, spread, 32 + static_cast<std::size_t>(8 * mean));
    double found = 0;
    for (std::size_t magnitude = 0; magnitude < chances.size(); ++magnitude) {
      found += static_cast<double>(magnitude) * chances[magnitude];
    }
    (found < mean ? low : high) = spread;
  }
  return chances;
}

// Each symbol with a chance gets a slot and its share of the others. The likeliest takes the rest.
// Returns the fraction that was dealt by share.
double DealSlots(const Chances& chances, SymbolTable& table) {
  const auto spare = static_cast<double>(
      kSlots - std::ranges::count_if(chances, [](double chance) { return chance > 0; }));
  std::vector<std::uint32_t> slots;
  for (const double chance : chances) {
    slots.push_back(chance > 0 ? 1 + static_cast<std::uint32_t>(chance * spare) : 0);
  }
  const std::uint32_t left = kSlots - std::accumulate(slots.begin(), slots.end(), 0U);
  *std::ranges::max_element(slots) += left;
  std::uint32_t first = 0;
  for (std::size_t symbol = 0; symbol < slots.size(); first += slots[symbol++]) {
    table.shares[symbol] = {static_cast<std::uint16_t>(first),
                            static_cast<std::uint16_t>(slots[symbol])};
    std::fill_n(table.owners.begin() + first, slots[symbol], symbol);
  }
  return spare / kSlots;
}

// Few symbols suit a quiet block, since each one takes a slot from the likely ones.
void ChooseAlphabet(int size, Model& model) {
  model.field_bits = size < 15 ? 2 : 4;
  model.symbols = kBlockValues * model.field_bits / 8;
  model.escape = size < 11 ? 2 : (1U << model.field_bits) - 1;
  model.escape_order = std::max(0, size / 2 - 7);
}

Chances ListSymbols(const Chances& digits, Model& model) {
  Chances symbols(256, 1);
  for (std::uint32_t symbol = 0; symbol < symbols.size(); ++symbol) {
    for (int field = 0; field < 8 / model.field_bits; ++field) {
      const std::uint32_t digit = (symbol >> (field * model.field_bits)) % (1U << model.field_bits);
      symbols[symbol] *= digits[digit];
      if (digit == 0) continue;
      const std::uint64_t entry = field * model.symbols + (digit << 8);
      model.entries[symbol] |= entry << (16 * model.entry_counts[symbol]++);
    }
  }
  return symbols;
}

void EstimateCosts(const Chances& digits, double dealt, Model& model) {
  double previous = -std::log2(digits[0]);
  model.zeros_bits = static_cast<float>(kBlockValues * previous -
                                        static_cast<double>(model.symbols) * std::log2(dealt));
  for (std::uint32_t magnitude = 1; magnitude <= kDigitMax; ++magnitude) {
    double bits = 1 - std::log2(digits[std::min(magnitude, model.escape)]);
    if (magnitude >= model.escape) bits += GolombBits(magnitude - model.escape, model.escape_order);
    model.added_bits[magnitude] = static_cast<float>(bits - std::exchange(previous, bits));
  }
}

void BuildModel(int size, bool heavy, Model& model) {
  ChooseAlphabet(size, model);
  const double mean = std::ldexp(size % 2 == 0 ? 1 : std::numbers::sqrt2, size / 2) / kBlockValues;
  const Chances magnitudes = ShapeWithMean(heavy, mean);
  Chances digits(kDigitMax + 1);
  std::fill_n(digits.begin(), model.escape + 1, 1.0 / kSlots);
  for (std::size_t magnitude = 0; magnitude < magnitudes.size(); ++magnitude) {
    digits[std::min<std::size_t>(magnitude, model.escape)] += magnitudes[magnitude];
  }
  Normalize(digits);
  EstimateCosts(digits, DealSlots(ListSymbols(digits, model), model.table), model);
}

void BuildChanges(Models& models) {
  Chances changes(kModels, 4);
  for (int change = 1; change < kModels; ++change) {
    const int distance = std::min(change, kModels - change);
    changes[change] = 8.0 / (32 + distance * distance);
  }
  Normalize(changes);
  DealSlots(changes, models.change);
  for (int change = 0; change < kModels; ++change) {
    models.change_bits[change] = static_cast<float>(-std::log2(changes[change]));
  }
}

bool Build(Models& models) {
  for (int size = 0; size < kSizes; ++size) {
    BuildModel(size, /*heavy=*/false, models.all[1 + 2 * size]);
    BuildModel(size, /*heavy=*/true, models.all[2 + 2 * size]);
  }
  BuildChanges(models);
  return true;
}

}  // namespace

const Models& TheModels() {
  static Models models;
  [[maybe_unused]] static const bool built = Build(models);
  return models;
}

int LightModelFor(std::uint64_t sum) {
  // The size is 2 * log2(sum), to the nearest: 181 / 128 is sqrt(2).
  const int size = static_cast<int>(std::bit_width(sum * sum * 181 / 128)) - 1;
  return 1 + 2 * std::min(size, kSizes - 1);
}

}  // namespace headwater::entropy
