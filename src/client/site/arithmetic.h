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

#include "base/floats.h"
#include "base/layout.h"
#include "client/site/coded_vector.h"
#include "client/site/open_fates.h"

namespace headwater {

// For parameters, the sum of `models`, less the sum of `updates`.
struct Changes {
  std::vector<std::shared_ptr<CodedVector>> models;
  std::vector<std::shared_ptr<const CodedVector>> updates;
  std::shared_ptr<const Floats> buffers;  // Those of P, after the last of `models`.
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
  // copy = P, with zeros for the values that aren't held here.
  virtual void CopyModel(CodedVector& copy) = 0;
  // With zeros likewise.
  [[nodiscard]] virtual Floats BuffersOfModel() const = 0;
  // update = Q(x - P + known), with zeros likewise. For buffers it has the loop's writes, as in
  // numeric/buffer_writes.h. `hurry` if the loop waits for it.
  virtual void Seal(const Changes& known, bool hurry, CodedVector& update) = 0;

  // The rest run on the training thread. This one comes before each Seal, and takes what the loop
  // may write to while that runs. That Seal takes x with its `growth`, as in client/site/decay.h.
  virtual void BeginSeal(Codec codec, std::span<const float> growth) = 0;
  // x += growth x + changes, which have a model. Buffers are rebased onto it.
  virtual void Merge(const Changes& changes, std::span<const float> growth) = 0;
  // Comes before a Merge, a BeginSeal or a Reset that keeps writes.
  virtual void Follow(OpenFates fates) = 0;
  // Notes the loop's writes to discrete buffers, which may come round before the next Merge.
  virtual void NoticeWrites() = 0;
  // x = P. With `keep_writes`, buffers go as in BufferChanges::StartOver.
  virtual void Reset(bool keep_writes) = 0;

  // From any thread. Where a Seal or a copy since the last Reset met a value that isn't finite.
  [[nodiscard]] virtual std::optional<std::uint64_t> not_finite_at() const = 0;
};

}  // namespace headwater
