// What the codec left of a site's last update, which no next one will carry.
#pragma once

#include "client/site/coded_vector.h"

namespace headwater {

// `unsent` is all that the weights hold beyond `update`. The loop may have written to them since,
// as to evaluate another model, and that is no work. So this clears the buffers, and each block
// that holds more than the codec can have rounded off there.
void KeepOnlyRounding(const CodedVector& update, CodedVector& unsent);

}  // namespace headwater
