// The int64 buffers of a run that began before release 0.2.0, which has one float for each value.
#pragma once

#include <fmt/format.h>

#include <cstring>
#include <vector>

#include "headwater/site.h"

namespace headwater {

class NarrowCounts {
 public:
  explicit NarrowCounts(std::vector<Tensor> tensors) : tensors_(std::move(tensors)) {
    std::erase_if(tensors_, [](const Tensor& tensor) {
      return !tensor.spec.buffer || tensor.spec.dtype != DType::kInt64;
    });
  }

  // Fails if the run would round one.
  [[nodiscard]] Status Check() const {
    for (const Tensor& tensor : tensors_) {
      for (std::uint64_t at = 0; at < tensor.count; ++at) {
        std::int64_t value = 0;
        std::memcpy(&value, static_cast<const std::byte*>(tensor.data) + at * sizeof value,
                    sizeof value);
        if (static_cast<long double>(static_cast<float>(value)) == value) continue;
        return Error{ErrorCode::kRefused,
                     fmt::format("the buffer '{}' has the value {}, but this run began before "
                                 "release 0.2.0, and would round it to 24 bits. Export the model, "
                                 "and go on in a new run: `headwater init --from EXPORT`",
                                 tensor.spec.name, value)};
      }
    }
    return {};
  }

 private:
  std::vector<Tensor> tensors_;
};

}  // namespace headwater
