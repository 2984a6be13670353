// Assertions about our own mistakes. They stay on in release builds. Never use one on peer input.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace headwater {

[[noreturn]] inline void CheckFailed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace headwater

#define HW_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::headwater::CheckFailed(#condition, __FILE__, __LINE__))
