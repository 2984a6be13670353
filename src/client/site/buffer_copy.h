// The library's copy of a buffer, since a forward pass may write to the buffer at any time.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/dtypes.h"
#include "base/floats.h"
#include "headwater/site.h"

namespace headwater {

class BufferCopy {
 public:
  explicit BufferCopy(const Tensor& buffer);

  // As in numeric/buffer_values.h. They stay where they are when this object moves.
  [[nodiscard]] std::span<float> terms() { return terms_; }

  [[nodiscard]] bool is_discrete() const { return IsDiscrete(buffer_.spec.dtype); }

  // Takes the values that the loop has changed into the terms. False if there were none.
  bool TakeChanges();
  // Overwrites the buffer.
  void WriteBack();

 private:
  Tensor buffer_;
  Bytes seen_;  // The buffer, as of the last call.
  Floats terms_;
};

}  // namespace headwater
