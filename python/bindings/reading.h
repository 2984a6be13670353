// The reader library for Python.
#pragma once

#include <nanobind/nanobind.h>

#include "headwater/types.h"

namespace headwater {

nanobind::tuple TupleOf(const Version& version);
nanobind::tuple TupleOf(const Progress& progress);

void BindReading(nanobind::module_& module);

}  // namespace headwater
