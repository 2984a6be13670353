#include "model/architecture.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/corpus.h"
#include "model/random.h"

namespace headwater::lab {
namespace {

constexpr std::size_t kBlocks = 4;
constexpr std::size_t kVocabularyTiles = kVocabulary / kTileSide;
constexpr float kEmbeddingDeviation = 0.3F;

// The deviation that keeps the size of a vector of `tiles` tiles.
float Preserving(std::size_t tiles) { return 1 / std::sqrt(static_cast<float>(tiles * kTileSide)); }

}  // namespace

Result<Architecture> Architecture::Sized(std::uint64_t values) {
  if (values < kMinValues || values > kMaxValues) {
    return Error{ErrorCode::kInvalid, "the language model takes " + std::to_string(kMinValues) +
                                          " to " + std::to_string(kMaxValues) + " values, not " +
                                          std::to_string(values)};
  }
  // A block is about four times as wide inside as the stream, and takes up the rounding.
  const std::size_t tiles = (values + kTileValues / 2) / kTileValues;
  const auto width =
      static_cast<std::size_t>(std::sqrt(static_cast<double>(tiles) / (8 * kBlocks)));
  const std::size_t outside = kVocabularyTiles + width * (kContextBytes + kVocabularyTiles);
  const std::size_t hidden = (tiles - outside + width) / (2 * width);

  std::size_t next = 0;
  const auto place = [&](std::string name, std::size_t rows, std::size_t columns, float deviation) {
    Matrix matrix{std::move(name), next, rows, columns, deviation};
    next += matrix.values();
    return matrix;
  };
  Architecture model;
  model.embedding = place("embedding", kVocabularyTiles, 1, kEmbeddingDeviation);
  model.input = place("input", width, kContextBytes, Preserving(kContextBytes));
  for (std::size_t block = 0; block < kBlocks; ++block) {
    const std::size_t inside = (hidden + block) / kBlocks;
    const std::string name = "block" + std::to_string(block);
    model.blocks.push_back({place(name + ".up", inside, width, Preserving(width)),
                            place(name + ".down", width, inside, Preserving(inside) / kBlocks)});
  }
  model.output = place("output", kVocabularyTiles, width, Preserving(width) / 2);
  return model;
}

std::vector<Matrix> Architecture::matrices() const {
  std::vector<Matrix> all{embedding, input};
  for (const Block& block : blocks) all.insert(all.end(), {block.up, block.down});
  all.push_back(output);
  return all;
}

std::vector<TensorSpec> Architecture::tensors() const {
  std::vector<TensorSpec> specs;
  for (const Matrix& matrix : matrices()) {
    specs.push_back({.name = matrix.name,
                     .shape = {matrix.rows, matrix.columns, kTileSide, kTileSide},
                     .kind = TensorKind::kTiles});
  }
  return specs;
}

Floats Architecture::InitialWeights(std::uint64_t seed) const {
  Floats weights(values());
  Random random(seed);
  for (const Matrix& matrix : matrices()) {
    std::generate_n(&weights[matrix.first], matrix.values(),
                    [&] { return matrix.initial_deviation * random.Normal(); });
  }
  return weights;
}

}  // namespace headwater::lab
