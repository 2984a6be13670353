// Turns the library's errors into those of headwater.errors.
#pragma once

#include <nanobind/nanobind.h>

#include "gil.h"
#include "headwater/result.h"

namespace headwater {

// Needs the GIL.
[[noreturn]] inline void Raise(const Error& error) {
  // A cancelled wait may have left a signal handler's exception set.
  if (PyErr_Occurred() == nullptr) {
    const char* name = error.code == ErrorCode::kRefused       ? "RefusedError"
                       : error.code == ErrorCode::kUnavailable ? "UnavailableError"
                                                               : "HeadwaterError";
    const nanobind::object type = nanobind::module_::import_("headwater.errors").attr(name);
    PyErr_SetString(type.ptr(), error.message.c_str());
  }
  throw nanobind::python_error();
}

template <typename Call>
auto WithoutGil(Call call) {
  auto result = [&] {
    const GilRelease release;
    return call();
  }();
  if (!result.ok()) Raise(result.error());
  return result;
}

}  // namespace headwater
