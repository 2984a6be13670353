#include "work/figures.h"

#include <fmt/format.h>

#include <set>

#include "base/printable.h"

namespace headwater {

Status CheckFigures(const proto::Evaluation& evaluation) {
  if (evaluation.figures().empty() || evaluation.figures_size() > kMaxFigures) {
    return Error{ErrorCode::kInvalid, fmt::format("a report has 1 to {} figures, and this has {}",
                                                  kMaxFigures, evaluation.figures_size())};
  }
  std::set<std::string_view> names;
  for (const proto::Evaluation::Figure& figure : evaluation.figures()) {
    const std::string_view name = figure.name();
    if (name.empty() || name.size() > kMaxFigureNameBytes || Printable(name, "\"\\") != name) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("a figure's name is 1 to {} bytes of printable UTF-8, unlike {:?}",
                               kMaxFigureNameBytes, name.substr(0, kMaxFigureNameBytes + 1))};
    }
    if (!names.insert(name).second)
      return Error{ErrorCode::kInvalid, fmt::format("two figures are named {:?}", name)};
  }
  return {};
}

}  // namespace headwater
