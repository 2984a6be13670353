// What the commands share in printing.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/printable.h"
#include "monitor/picture_json.h"
