// A copy of the loop's tensors, as its last step left them.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/floats.h"
#include "base/layout.h"
#include "headwater/site.h"

namespace headwater {

class KeptTensors {
 public:
  // Points `tensors` at the copy. Refuses those that a site would refuse.
  static Result<KeptTensors> Of(std::vector<Tensor>& tensors);

  // From the loop's memory, and to it.
  void Pull();
  void Push();

  [[nodiscard]] bool is_empty() const { return copies_.empty(); }
  [[nodiscard]] bool has_parameters() const;
  // The name of one that the loop has written to since the last Pull or Push.
  [[nodiscard]] std::optional<std::string> ChangedParameter() const;
  // Buffers stay, since a forward pass writes to them.
  void PushParameters();

 private:
  struct Copy {
    std::string name;
    bool is_buffer = false;
    std::span<std::byte> live;
    std::vector<std::byte, HugePageAllocator<std::byte>> kept;
  };

  std::vector<Copy> copies_;
};

}  // namespace headwater
