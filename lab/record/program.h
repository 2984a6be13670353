// What the lab's programs share: their exit codes, and how they parse flags and report failures.
#pragma once

#include <CLI/CLI.hpp>
#include <exception>
#include <functional>
#include <iostream>

#include "headwater/result.h"

namespace headwater::lab {

// Declares the flags of `Options` with `declare`, parses them and calls `run`. Returns the exit
// code: 0, 1 for a failure, or 2 for a bad call.
template <typename Options>
int RunProgram(int argc, char** argv, void (*declare)(CLI::App&, Options&),
               Status (*run)(const Options&)) noexcept {
  try {
    CLI::App app;
    app.option_defaults()->always_capture_default();
    Options options;
    declare(app, options);
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : 2;
    }
    const Status status = run(options);
    if (status.ok()) return 0;
    std::cerr << "error: " << status.error().message << '\n';
    return status.error().code == ErrorCode::kInvalid ? 2 : 1;
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}

}  // namespace headwater::lab
