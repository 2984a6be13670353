// The fingerprint of a stored tensor, as python/headwater/pytorch/constants.py takes it at a site.
#pragma once

#include <vector>

#include "cli/checkpoint.h"

namespace headwater {

// Whether that file took `fingerprint`, of a tensor of floats.
bool IsOfFloats(const std::vector<double>& fingerprint);

// Requires entry.holds_weights(), and finite values.
Result<std::vector<double>> FingerprintOf(const Checkpoint& checkpoint,
                                          const Checkpoint::Entry& entry);

}  // namespace headwater
