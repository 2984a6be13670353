// What readers may take from one stripe's process.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "proto/reader.pb.h"

namespace headwater {

// Each call may come from any thread.
class StripeView {
 public:
  using Sink = std::function<Status(ByteView values)>;
  using Held = std::shared_ptr<const void>;

  virtual ~StripeView() = default;

  [[nodiscard]] virtual StripeId stripe() const = 0;
  // As VersionSource::Hold.
  virtual Result<Held> Hold(std::uint64_t version) = 0;
  // Where readers reach each stripe, the head first. A stripe that isn't the head has only that.
  [[nodiscard]] virtual std::vector<std::string> addresses() const = 0;
  // Passes this stripe's values to `take`, in order. It stops at the first failure. That is
  // kNotFound if the hub no longer holds the version.
  virtual Status ReadValues(const proto::Question::Pull& pull, const Sink& take) = 0;

  // These three are as in ReaderBudget. A process without a link has no budget.
  virtual Status SendOnBudget(ByteView values, const Sink& send) { return send(values); }
  [[nodiscard]] virtual std::size_t MostAtOnce() const { return SIZE_MAX; }
  virtual void Charge(std::size_t /*bytes*/) {}
};

}  // namespace headwater
