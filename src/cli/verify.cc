#include "cli/commands.h"
namespace headwater {
Status RunVerify(const Arguments&) { return Error{ErrorCode::kInvalid, "verify is not built yet"}; }
}  // namespace headwater
