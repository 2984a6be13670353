// A dial's one refusal that no credential stands behind: any HTTPS server may answer so.
#pragma once

#include <string_view>

#include "headwater/result.h"

namespace headwater {

inline constexpr std::string_view kOtherProtocol =
    "the two sides speak different protocol versions";

inline bool IsOtherProtocol(const Error& error) {
  return error.message.find(kOtherProtocol) != std::string::npos;
}

}  // namespace headwater
