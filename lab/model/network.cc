#include "model/network.h"

#include <array>
#include <cmath>
#include <utility>

namespace headwater::lab {
namespace {

using Features = Network::Features;
using PerExample = Network::PerExample;
using Normalized = Network::Normalized;

constexpr float kNormFloor = 1e-6F;

Eigen::Index Rows(std::size_t tiles) { return static_cast<Eigen::Index>(tiles * kTileSide); }

Eigen::Index Token(char byte) {
  return static_cast<Eigen::Index>(static_cast<unsigned char>(byte) % kVocabulary);
}

// Row by row, which vectorizes where Eigen's column-wise reduction doesn't.
template <typename Array>
PerExample SumOfRows(const Array& array) {
  PerExample sum = PerExample::Zero();
  for (Eigen::Index row = 0; row < array.rows(); ++row) sum += array.row(row);
  return sum;
}

Features Linear(std::span<const float> weights, const Matrix& matrix, const Features& in) {
  Features out = Features::Zero(Rows(matrix.rows), kBatchTokens);
  for (std::size_t row = 0; row < matrix.rows; ++row) {
    for (std::size_t column = 0; column < matrix.columns; ++column) {
      const float* tile = &weights[matrix.tile(row, column)];
      AddProduct(tile, &in(Rows(column), 0), &out(Rows(row), 0), tile + kTileValues);
    }
  }
  return out;
}

// Returns the slope in `in`.
Features LinearBackward(std::span<const float> weights, const Matrix& matrix, const Features& in,
                        const Features& out_slope, const GradientSink& sink) {
  Features transposed(in.rows(), kBatchTokens);
  for (Eigen::Index row = 0; row < in.rows(); row += kTileSide) {
    transposed.middleRows<kTileSide>(row) = in.middleRows<kTileSide>(row).transpose();
  }
  Features in_slope = Features::Zero(in.rows(), kBatchTokens);
  for (std::size_t row = 0; row < matrix.rows; ++row) {
    const float* slope = &out_slope(Rows(row), 0);
    for (std::size_t column = 0; column < matrix.columns; ++column) {
      const std::size_t first = matrix.tile(row, column);
      const float* tile = &weights[first];
      alignas(64) std::array<float, kTileValues> gradient{};
      AddProduct(slope, &transposed(Rows(column), 0), gradient.data(), tile);
      AddTransposedProduct(tile, slope, &in_slope(Rows(column), 0), tile + kTileValues);
      sink(first, gradient.data());
    }
  }
  return in_slope;
}

Normalized Normalize(const Features& stream) {
  const auto width = static_cast<float>(stream.rows());
  const PerExample scale = (SumOfRows(stream.square()) / width + kNormFloor).sqrt().inverse();
  return {stream.rowwise() * scale, scale};
}

Features NormalizeBackward(const Normalized& out, const Features& slope) {
  const PerExample along = SumOfRows(slope * out.values) / static_cast<float>(slope.rows());
  return (slope - out.values.rowwise() * along).rowwise() * out.scale;
}

}  // namespace

Network::Network(Architecture architecture)
    : architecture_(std::move(architecture)),
      embedded_(Rows(kContextBytes), kBatchTokens),
      blocks_(architecture_.blocks.size()) {}

float Network::Forward(std::span<const float> weights, const Batch& batch) {
  batch_ = batch;
  Embed(weights);
  Features stream = Linear(weights, architecture_.input, embedded_);
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    const Block& block = architecture_.blocks[index];
    auto& [input, hidden] = blocks_[index];
    input = Normalize(stream);
    hidden = Linear(weights, block.up, input.values).max(0.0F);
    stream += Linear(weights, block.down, hidden);
  }
  last_ = Normalize(stream);
  logits_ = Linear(weights, architecture_.output, last_.values);
  return LossAndItsSlope();
}

void Network::Backward(std::span<const float> weights, const GradientSink& sink) {
  Features slope = NormalizeBackward(
      last_, LinearBackward(weights, architecture_.output, last_.values, logits_, sink));
  for (std::size_t index = blocks_.size(); index-- > 0;) {
    const Block& block = architecture_.blocks[index];
    const auto& [input, hidden] = blocks_[index];
    Features hidden_slope = LinearBackward(weights, block.down, hidden, slope, sink);
    hidden_slope *= hidden.sign();
    slope += NormalizeBackward(input,
                               LinearBackward(weights, block.up, input.values, hidden_slope, sink));
  }
  EmbedBackward(LinearBackward(weights, architecture_.input, embedded_, slope, sink), sink);
}

void Network::Embed(std::span<const float> weights) {
  const Eigen::Map<const Features> table(&weights[architecture_.embedding.first], kVocabulary,
                                         kTileSide);
  for (Eigen::Index example = 0; const std::string_view text : batch_) {
    for (std::size_t position = 0; position < kContextBytes; ++position) {
      embedded_.block<kTileSide, 1>(Rows(position), example) =
          table.row(Token(text[position])).transpose();
    }
    ++example;
  }
}

float Network::LossAndItsSlope() {
  const PerExample largest = logits_.colwise().maxCoeff();
  logits_.rowwise() -= largest;
  Features slope = logits_.exp();
  const PerExample total = SumOfRows(slope);
  slope.rowwise() /= total;
  float loss = total.log().sum();
  for (Eigen::Index example = 0; const std::string_view text : batch_) {
    loss -= logits_(Token(text.back()), example);
    slope(Token(text.back()), example) -= 1;
    ++example;
  }
  logits_ = slope / kBatchTokens;
  return loss / kBatchTokens;
}

void Network::EmbedBackward(const Features& slope, const GradientSink& sink) const {
  Features table = Features::Zero(kVocabulary, kTileSide);
  for (Eigen::Index example = 0; const std::string_view text : batch_) {
    for (std::size_t position = 0; position < kContextBytes; ++position) {
      table.row(Token(text[position])) +=
          slope.block<kTileSide, 1>(Rows(position), example).transpose();
    }
    ++example;
  }
  for (std::size_t row = 0; row < architecture_.embedding.rows; ++row) {
    sink(architecture_.embedding.tile(row, 0), &table(Rows(row), 0));
  }
}

}  // namespace headwater::lab
