// The validation loss.
#pragma once

#include <cstddef>
#include <span>

#include "model/architecture.h"
#include "model/corpus.h"

namespace headwater::lab {

// In nats a byte. The number of threads doesn't change the result.
double ValidationLoss(const Architecture& architecture, const Corpus& corpus,
                      std::span<const float> weights, std::size_t threads);

}  // namespace headwater::lab
