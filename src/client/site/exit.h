// A program that starts OpenSSL before it loads this library also tears it down when it exits. No
// other thread may be using it for a site by then.
#pragma once

#include <functional>

namespace headwater {

// Runs `work`, unless the program is exiting. An exit calls `stop` and waits for `work` to end,
// after the program's own handlers and destructors.
void RunBeforeExit(
    const std::function<void()>& work, const std::function<void()>& stop = [] {});

}  // namespace headwater
