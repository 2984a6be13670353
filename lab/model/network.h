// The stand-in's forward and backward passes.
#pragma once

#include <Eigen/Core>
#include <functional>
#include <span>
#include <vector>

#include "model/architecture.h"
#include "model/corpus.h"

namespace headwater::lab {

// Takes the gradient of the tile of weights that begins at `first`. The pass has finished with
// those weights, so it may change them.
using GradientSink = std::function<void(std::size_t first, const float* gradient)>;

// Holds one batch's activations, and no weights.
class Network {
 public:
  explicit Network(Architecture architecture);

  // The mean loss, in nats a byte.
  float Forward(std::span<const float> weights, const Batch& batch);
  // Follows Forward, on the same weights. Hands every tile to `sink` once.
  void Backward(std::span<const float> weights, const GradientSink& sink);

  // A row for each feature and a column for each example, so 32 rows make a tile.
  using Features = Eigen::Array<float, Eigen::Dynamic, kBatchTokens, Eigen::RowMajor>;
  using PerExample = Eigen::Array<float, 1, kBatchTokens>;

  // The stream, scaled to a mean square of 1.
  struct Normalized {
    Features values;
    PerExample scale;
  };

 private:
  struct BlockActivations {
    Normalized input;
    Features hidden;
  };

  void Embed(std::span<const float> weights);
  float LossAndItsSlope();
  void EmbedBackward(const Features& slope, const GradientSink& sink) const;

  Architecture architecture_;
  Batch batch_;
  Features embedded_;
  std::vector<BlockActivations> blocks_;
  Normalized last_;
  Features logits_;  // After Forward, the loss's slope in them.
};

}  // namespace headwater::lab
