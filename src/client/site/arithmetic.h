// Every pass over a site's weights, as an interface that takes and gives only codes. So the weights
// and the arithmetic may be anywhere, as on a device, and only codes need to reach the host.
//
// x is the loop's weights, and P the last regional model, which starts as x. Weights decides which
// codes each pass gets. The passes over P never overlap, but a Merge may run beside any but a Seal.
// All vectors are the rank's packed one, of client/site/packing.h, and all codes have the same
// runs.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/layout.h"
#include "client/site/coded_vector.h"
#include "client/site/sample.h"

namespace headwater {

// For parameters, the sum of `models`, less the sum of `updates`.
struct Changes {
  std::vector<std::shared_ptr<CodedVector>> models;
  std::vector<std::shared_ptr<const CodedVector>> updates;
};

class Arithmetic {
 public:
  virtual ~Arithmetic() = default;

  // Layout::DigestOfModel of P, if that is cheap. A run's first site then needs no download.
  [[nodiscard]] virtual std::optional<Digest> DigestOfModel(const Layout& layout) const = 0;

  // P += difference. For buffers it has writes, as in numeric/buffer_writes.h.
  virtual void AddToModel(const std::shared_ptr<const CodedVector>& difference) = 0;
  // P = model, and `model`, which is lossless, becomes what P has changed by.
  virtual void ReplaceModel(CodedVector& model) = 0;
  // copy = P in these runs, with zeros for the values that aren't held here.
  virtual void CopyModel(const Range& runs, CodedVector& copy) = 0;
  // update = Q(x - P + known), with zeros likewise. For buffers it has a snapshot, as in
  // numeric/buffer_writes.h. `hurry` if the loop waits for it.
  virtual void Seal(const Changes& known, bool hurry, CodedVector& update) = 0;

  // The rest run on the training thread. This one comes before each Seal, and takes what the loop
  // may write to while that runs. That Seal takes x with its `growth`, as in client/site/decay.h.
  virtual void BeginSeal(Codec codec, std::span<const float> growth) = 0;
  // x += growth x + changes, which have a model. Buffers stay as they are.
  virtual void Merge(const Changes& changes, std::span<const float> growth) = 0;
  // x = P, with the buffers.
  virtual void Reset() = 0;
  // Of the parameters in x, always at the same places. Empty if they are on a device.
  [[nodiscard]] virtual Sample TakeSample() const = 0;

  // From any thread. Where a Seal or a copy since the last Reset met a value that isn't finite.
  [[nodiscard]] virtual std::optional<std::uint64_t> not_finite_at() const = 0;
};

}  // namespace headwater
