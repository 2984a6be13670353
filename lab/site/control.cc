#include "site/control.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>

#include "record/record.h"

namespace headwater::lab {

Result<Control> ReadControl(const std::string& file) {
  Control control;
  std::ifstream in(file);
  if (!in) return control;
  const Error malformed{
      ErrorCode::kInvalid,
      file + R"( must look like {"slow": 2.0, "poison": "nan" or "huge", "broken": "flip"})"};
  const std::map<std::string, Break> breaks{{"flip", Break::kFlip},
                                            {"random", Break::kRandom},
                                            {"corrupt", Break::kCorrupt},
                                            {"garbage", Break::kGarbage}};
  const Json orders = Json::parse(in, nullptr, false);
  if (!orders.is_object()) return malformed;
  for (const auto& [key, value] : orders.items()) {
    if (key == "slow" && value.is_number() && value > 0) {
      control.slow = value;
    } else if (key == "poison" && (value == "nan" || value == "huge")) {
      control.poison = value == "nan" ? Poison::kNan : Poison::kHuge;
    } else if (key == "broken" && value.is_string() && breaks.contains(value)) {
      control.broken = breaks.at(value);
    } else if (!value.is_null()) {
      return malformed;
    }
  }
  return control;
}

void Spoil(Poison poison, std::span<float> weights) {
  if (poison == Poison::kNone) return;
  for (float& weight : weights.last(std::min<std::size_t>(weights.size(), 16))) {
    weight += poison == Poison::kNan ? NAN : 1e9F;
  }
}

}  // namespace headwater::lab
