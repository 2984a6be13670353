#include "base/panels.h"

#include <algorithm>
#include <optional>

#include "base/runs.h"

namespace headwater {
namespace {

// Plain values are cut up too, so that threads can share a long vector.
constexpr std::uint64_t kMostPlainValues = kChunkValues;
// A last dimension up to this size is taken for a convolution's window.
constexpr std::uint64_t kWidestWindow = 16;

// A tensor as a stack of equal matrices.
struct Matrices {
  std::uint64_t rows = 0;
  std::uint64_t columns = 0;
  std::uint64_t tile = 1;
};

std::optional<Matrices> MatricesOf(const TensorSpec& spec, std::uint64_t values) {
  const std::vector<std::uint64_t>& shape = spec.shape;
  if (spec.buffer || spec.kind == TensorKind::kPlain || shape.size() < 2 || values == 0) return {};
  const bool stacked =
      spec.kind == TensorKind::kStack ||
      (spec.kind == TensorKind::kByShape && shape.size() == 3 && shape.back() > kWidestWindow);
  Matrices view{shape.front(), values / shape.front()};
  if (stacked) view = {shape[shape.size() - 2], shape.back()};
  if (spec.kind == TensorKind::kTiles) view = {shape[0] * shape[2], shape[1] * shape[3], shape[2]};
  if (view.rows < 2 || view.columns < 2) return {};
  return view;
}

class Cutter {
 public:
  explicit Cutter(std::uint64_t panel_rows) : panel_rows_(panel_rows) {}

  void AddPlain(std::size_t tensor, std::uint64_t first, std::uint64_t end) {
    for (; first < end; first += kMostPlainValues) {
      panels.push_back({tensor, {first, std::min(kMostPlainValues, end - first)}});
    }
  }

  // `part` lies in the one matrix that begins at `origin`. A line is a row of tiles.
  void AddMatrix(std::size_t tensor, const Matrices& view, std::uint64_t origin,
                 const Range& part) {
    const std::uint64_t line = view.tile * view.columns;
    const std::uint64_t first =
        std::min(origin + (part.first - origin + line - 1) / line * line, part.end());
    const std::uint64_t lines = (part.end() - first) / line;
    AddPlain(tensor, part.first, first);
    const std::uint64_t count = std::clamp<std::uint64_t>(
        (lines * view.tile + panel_rows_ / 2) / panel_rows_, 1, std::max<std::uint64_t>(lines, 1));
    for (std::uint64_t index = 0; lines > 0 && index < count; ++index) {
      const std::uint64_t from = lines * index / count;
      const std::uint64_t height = lines * (index + 1) / count - from;
      panels.push_back(
          {tensor, {first + from * line, height * line}, height * view.tile, view.tile});
    }
    AddPlain(tensor, first + lines * line, part.end());
  }

  std::vector<Panel> panels;

 private:
  std::uint64_t panel_rows_;
};

}  // namespace

std::vector<Panel> PanelsOf(const Layout& layout, const Range& within, std::uint64_t panel_rows) {
  Cutter cutter(panel_rows);
  for (std::size_t tensor = 0; tensor < layout.tensors().size(); ++tensor) {
    const Range whole = layout.tensor(tensor);
    const std::uint64_t end = std::min(whole.end(), within.end());
    std::uint64_t first = std::max(whole.first, within.first);
    const std::optional<Matrices> view = MatricesOf(layout.tensors()[tensor], whole.count);
    if (!view) cutter.AddPlain(tensor, first, end);
    while (view && first < end) {
      const std::uint64_t size = view->rows * view->columns;
      const std::uint64_t origin = first - (first - whole.first) % size;
      const Range part{first, std::min(origin + size, end) - first};
      cutter.AddMatrix(tensor, *view, origin, part);
      first = part.end();
    }
  }
  std::ranges::sort(cutter.panels, {}, [](const Panel& panel) { return panel.values.first; });
  return std::move(cutter.panels);
}

}  // namespace headwater
