// Cuts the blocks that one rank holds out of a model, chunk by chunk.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/runs.h"
#include "proto/site.pb.h"
#include "region/update.h"

namespace headwater::regional {

class Delivery {
 public:
  // `model` may be only a portion of the stripe.
  Delivery(std::shared_ptr<const EncodedModel> model,
           std::shared_ptr<const std::vector<HeldRun>> held);

  [[nodiscard]] bool done() const { return done_; }
  // Describes the next chunk, and returns its body.
  Blob Next(proto::Chunk& chunk);

 private:
  // Whether the runs that are due begin with all of those of `chunk`.
  [[nodiscard]] bool WantsAllOf(const EncodedChunk& chunk) const;
  // Of the model. It holds the next run that is due.
  [[nodiscard]] const EncodedChunk& ChunkDue() const;
  void Describe(proto::Chunk& chunk);

  std::shared_ptr<const EncodedModel> model_;
  std::shared_ptr<const std::vector<HeldRun>> held_;
  std::span<const HeldRun> due_;
  bool done_ = false;
};

}  // namespace headwater::regional
