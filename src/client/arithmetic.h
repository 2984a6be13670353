// Every pass over a site's weights, as an interface that takes and gives only codes. So the weights
// and the arithmetic may be anywhere, as on a device, and only codes need to reach the host.
//
// x is the loop's weights, and P the last regional model, which starts as x. Weights decides which
// codes each pass gets. The passes over P never overlap, but a Merge may run beside any but a Seal.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/layout.h"
#include "client/coded_vector.h"

namespace headwater {

// The sum of `models`, less the sum of `updates`.
struct Changes {
  std::vector<std::shared_ptr<CodedVector>> models;
  std::vector<std::shared_ptr<const CodedVector>> updates;
};

// A run that the hub sends. Updates cover only its `pieces`, the blocks that are held here.
struct HeldRun {
  Range range;
  std::size_t first_piece = 0;  // The index of the first among an update's runs.
  std::vector<Range> pieces;
};

class Arithmetic {
 public:
  virtual ~Arithmetic() = default;

  // The values that are held here, in order.
  [[nodiscard]] virtual std::vector<Range> held() const = 0;
  // The runs of a model's codes from now on. Those of a later call lie within the earlier ones.
  virtual void SetRuns(std::vector<HeldRun> runs) = 0;
  // Layout::DigestOfModel of P, if that is cheap. A run's first site then needs no download.
  [[nodiscard]] virtual std::optional<Digest> DigestOfModel(const Layout& layout) const = 0;

  // P += difference.
  virtual void AddToModel(const CodedVector& difference) = 0;
  // P = model, and `model`, which is lossless, becomes what P has changed by.
  virtual void ReplaceModel(CodedVector& model) = 0;
  // copy = P, with zeros for the values that aren't held here.
  virtual void CopyModel(CodedVector& copy) = 0;
  // update = Q(x - P + known), with zeros likewise. `hurry` if the loop waits for it.
  virtual void Seal(const Changes& known, bool hurry, CodedVector& update) = 0;

  // The rest run on the training thread. The loop may write to buffers while a Seal reads them, so
  // this comes first.
  virtual void CaptureBuffers() = 0;
  // x += changes.
  virtual void Merge(const Changes& changes) = 0;
  // x = P.
  virtual void Reset() = 0;

  // From any thread. Where a Seal or a copy since the last Reset met a value that isn't finite.
  [[nodiscard]] virtual std::optional<std::uint64_t> not_finite_at() const = 0;
};

}  // namespace headwater
