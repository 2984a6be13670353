// Text that peers have chosen, for a terminal or a log.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace headwater {

// Escapes what a terminal would act on, since sites choose their own names, and backslashes. The
// characters in `kept` stay as they are.
inline std::string Printable(std::string_view text, std::string_view kept) {
  std::string out;
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(text.find_first_of(kept, start), text.size());
    const std::string quoted = fmt::format("{:?}", text.substr(start, end - start));
    out.append(quoted, 1, quoted.size() - 2).append(text.substr(end, 1));
    start = end + 1;
  }
  return out;
}

inline std::string Printable(const std::string& text) { return Printable(text, "\""); }

}  // namespace headwater
