// Prints the dithered codec's size and error as a Markdown table. A cell has the bits a value that
// were written, the error's energy over the input's, and the same for the error of the sum of 60
// runs.
#include <cstdio>

#include "numeric/feedback.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kShardValues = std::size_t{305} * 128;
constexpr std::size_t kRounds = 60;

// The inputs are rotations of one sample within rows, so that each row keeps its size.
void PrintCell(double target, const std::vector<float>& sample) {
  constexpr std::size_t kRow = 256;
  std::mt19937 random(1);
  std::vector<float> work(sample.size());
  std::vector<float> rest(sample.size());
  std::vector<Feedback> feedback(sample.size() / kShardValues);
  std::vector<float> missed(sample.size());
  for (std::size_t round = 0; round < kRounds; ++round) {
    for (std::size_t row = 0; row < sample.size(); row += kRow) {
      const std::size_t turn = random();
      for (std::size_t at = 0; at < kRow; ++at) {
        work[row + at] = sample[row + (at + turn) % kRow] * (random() % 2 == 0 ? 1.0F : -1.0F);
      }
    }
    AddScaled(work, 1, missed);
    std::size_t bytes = 0;
    for (Range shard{0, kShardValues}; shard.first < sample.size(); shard.first = shard.end()) {
      const Bytes run = feedback[shard.first / kShardValues].Encode(
          {.bits = target, .dither = round}, shard.Of(work), shard.Of(rest),
          {.first = shard.first});
      AddDecoded(run, -1, shard.Of(missed));
      bytes += run.size();
    }
    const double bits = 8.0 * static_cast<double>(bytes) / static_cast<double>(sample.size());
    const double error = SumOfSquares(missed) / SumOfSquares(sample);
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
  for (const double bits : {0.5, 0.8, 1.0, 1.2, 1.5, 1.75, 2.0, 2.5, 4.0, 8.0}) {
    std::printf("| %g |", bits);
    for (const std::vector<float>& sample : samples) PrintCell(bits, sample);
    std::printf("\n");
  }
}
