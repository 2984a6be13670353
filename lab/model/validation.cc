#include "model/validation.h"

#include <numeric>
#include <vector>

#include "base/parallel.h"
#include "model/network.h"

namespace headwater::lab {

double ValidationLoss(const Architecture& architecture, const Corpus& corpus,
                      std::span<const float> weights, std::size_t threads) {
  const std::vector<Batch> batches = corpus.ValidationBatches();
  std::vector<double> losses(batches.size());
  ParallelFor(threads, batches.size(), [&](std::size_t index) {
    losses[index] = Network(architecture).Forward(weights, batches[index]);
  });
  return std::accumulate(losses.begin(), losses.end(), 0.0) / static_cast<double>(losses.size());
}

}  // namespace headwater::lab
