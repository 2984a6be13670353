// What readers may take from one stripe's process.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"

namespace headwater {

// Each call may come from any thread.
class StripeView {
 public:
  using Sink = std::function<Status(ByteView values)>;

  virtual ~StripeView() = default;

  [[nodiscard]] virtual StripeId stripe() const = 0;
  // Where readers reach each stripe, the head first. A stripe that isn't the head has only that.
  [[nodiscard]] virtual std::vector<std::string> addresses() const = 0;
  // Passes this stripe of the version's weights to `take`, in order, all but the first `skip`. It
  // stops at the first failure. That is kNotFound if the hub no longer holds the version.
  virtual Status ReadWeights(std::uint64_t version, std::uint64_t skip, const Sink& take) = 0;
};

}  // namespace headwater
