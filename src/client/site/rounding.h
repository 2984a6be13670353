// What the codec left of a site's last update, which no next one will carry.
#pragma once

#include "client/site/coded_vector.h"

namespace headwater {

// `unsent` is all that the weights hold beyond `update`. The loop may have written to them since,
// as to evaluate another model, and that is no work. So this clears each block that holds more
// than the codec can have rounded off there, and the buffers unless `with_buffers`.
void KeepOnlyRounding(const CodedVector& update, CodedVector& unsent, bool with_buffers);

}  // namespace headwater
