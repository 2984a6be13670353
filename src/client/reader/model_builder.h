// Puts a model together from its flat vector, without ever holding that vector.
#pragma once

#include <mutex>
#include <vector>

#include "base/digest.h"
#include "base/layout.h"
#include "client/reader/model_stream.h"

namespace headwater {

// Takes one stripe's values in order. Each stripe may have a thread of its own.
class ValueTaker {
 public:
  virtual ~ValueTaker() = default;

  [[nodiscard]] virtual std::uint64_t values_left() const = 0;
  // Requires whole values, and no more than are left.
  virtual Status Add(ByteView values) = 0;
};

class ModelBuilder {
 public:
  class Part final : public ValueTaker {
   public:
    Part(ModelBuilder& builder, StripeId stripe, std::uint32_t stripes);

    [[nodiscard]] std::uint64_t values_left() const override { return left_.count; }
    Status Add(ByteView values) override;

   private:
    ModelBuilder& builder_;
    Range left_;
    std::uint32_t shard_;
    Digester digester_;
  };

  // `layout` must outlive it. A tensor's memory is taken when its first value comes, if it is
  // wanted. With a `sink`, the tensors that are streamed go there instead.
  ModelBuilder(const Layout& layout, const std::vector<bool>& wanted, ValueSink sink = {});

  // Both require that every part is complete.
  [[nodiscard]] Digest digest() const { return DigestOfParts(shard_digests_); }
  Model Finish(const Version& version) &&;

 private:
  Status Store(Range range, ByteView values);

  const Layout& layout_;
  ValueSink sink_;
  std::vector<std::size_t> order_;  // Wanted tensors with values, as they lie in the vector.
  std::vector<std::vector<float>> values_;
  std::vector<std::once_flag> sized_;
  std::vector<Digest> shard_digests_;
};

}  // namespace headwater
