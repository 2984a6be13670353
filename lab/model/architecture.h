// The stand-in's shape: which matrices it has, and where they lie in its flat vector.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/floats.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "model/tiles.h"

namespace headwater::lab {

// A matrix of `rows` x `columns` tiles, which maps `columns` tiles of features to `rows`.
struct Matrix {
  std::string name;
  std::size_t first = 0;
  std::size_t rows = 0;
  std::size_t columns = 0;
  float initial_deviation = 0;

  [[nodiscard]] std::size_t values() const { return rows * columns * kTileValues; }
  [[nodiscard]] std::size_t tile(std::size_t row, std::size_t column) const {
    return first + (row * columns + column) * kTileValues;
  }
};

// A transformer's feed-forward block: stream += down(relu(up(normalized stream))).
struct Block {
  Matrix up;
  Matrix down;
};

struct Architecture {
  static constexpr std::uint64_t kMinValues = 50'000;
  static constexpr std::uint64_t kMaxValues = 1'000'000'000;

  // A model of `values` parameters, to within 5%.
  static Result<Architecture> Sized(std::uint64_t values);

  [[nodiscard]] std::size_t values() const { return output.first + output.values(); }
  // In the order of the flat vector.
  [[nodiscard]] std::vector<Matrix> matrices() const;
  [[nodiscard]] std::vector<TensorSpec> tensors() const;
  [[nodiscard]] Floats InitialWeights(std::uint64_t seed) const;

  Matrix embedding;  // One row for each byte.
  Matrix input;      // From the context's embeddings to the stream.
  std::vector<Block> blocks;
  Matrix output;  // From the normalized stream to the next byte's logits.
};

}  // namespace headwater::lab
