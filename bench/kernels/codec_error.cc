// Prints each codec's size and error as a Markdown table. A cell has the bits a value that were
// written, the error's energy over the input's, and the same for the residual after 60 rounds of
// error feedback on fresh inputs.
#include <cstdio>

#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kShardValues = std::size_t{305} * 128;
constexpr std::size_t kRounds = 60;

// The inputs are rotations of one sample within rows, so that each row keeps its size.
void PrintCell(Codec codec, const std::vector<float>& sample) {
  constexpr std::size_t kRow = 256;
  std::mt19937 random(1);
  std::vector<float> residual(sample.size());
  for (std::size_t round = 0; round < kRounds; ++round) {
    for (std::size_t row = 0; row < sample.size(); row += kRow) {
      const std::size_t turn = random();
      for (std::size_t at = 0; at < kRow; ++at) {
        residual[row + at] += sample[row + (at + turn) % kRow] * (random() % 2 == 0 ? 1.0F : -1.0F);
      }
    }
    std::size_t bytes = 0;
    for (std::size_t first = 0; first < sample.size(); first += kShardValues) {
      bytes += Encode(codec, std::span(residual).subspan(first, kShardValues)).size();
    }
    const double bits = 8.0 * static_cast<double>(bytes) / static_cast<double>(sample.size());
    const double error = SumOfSquares(residual) / SumOfSquares(sample);
    if (round == 0) std::printf(" %.3f, %.3g,", bits, error);
    if (round == kRounds - 1) std::printf(" %.3g at %.3f |", error, bits);
  }
}

}  // namespace
}  // namespace headwater

int main() {
  using namespace headwater;  // NOLINT(google-build-using-namespace)
  const std::size_t count = 8 * kShardValues;
  const std::vector samples{Gaussian(count, 1), HeavyTailed(count, 1), UnevenRows(count, 1)};
  std::printf("| bits | Gaussian | Student's t(3) | uneven rows |\n|---|---|---|---|\n");
  for (const double bits : {0.1, 0.25, 0.5, 1.0, 1.5, 1.9, 2.5, 3.5, 2.0, 3.0, 4.0, 8.0}) {
    std::printf("| %g |", bits);
    for (const std::vector<float>& sample : samples) PrintCell(Codec{bits}, sample);
    std::printf("\n");
  }
}
