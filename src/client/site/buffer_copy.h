// The library's copy of a buffer, since a forward pass may write to the buffer at any time.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/floats.h"
#include "headwater/site.h"

namespace headwater {

class BufferCopy {
 public:
  explicit BufferCopy(const Tensor& buffer);

  // As in numeric/buffer_values.h. They stay where they are when this object moves.
  [[nodiscard]] std::span<float> terms() { return terms_; }

  // Makes the terms the writes of an update.
  void TakeSnapshot();
  // Overwrites the buffer with the terms, which are those of a model.
  void WriteBack();

 private:
  Tensor buffer_;
  Bytes taken_;  // The buffer, as of the last WriteBack.
  Floats terms_;
};

}  // namespace headwater
