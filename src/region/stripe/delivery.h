// Cuts the blocks that one rank holds out of a model, chunk by chunk.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/runs.h"
#include "proto/site.pb.h"
#include "region/stripe/model_trail.h"

namespace headwater::regional {

class Delivery {
 public:
  // `model` may be only a portion of the stripe.
  Delivery(std::shared_ptr<const EncodedModel> model,
           std::shared_ptr<const std::vector<HeldRun>> held);

  // Makes it a patch, as in proto::Chunk: these differences, and then only the model's digests.
  // Requires that the rank `holds` something.
  void AsPatch(std::deque<Difference> differences, std::shared_ptr<const Share> holds);

  [[nodiscard]] bool done() const { return done_; }
  // Describes the next chunk, and returns its body.
  Blob Next(proto::Chunk& chunk);

 private:
  // The vector that is being sent.
  [[nodiscard]] const EncodedModel& source() const {
    return differences_.empty() ? *model_ : *differences_.front().codes;
  }
  void BeginSource();
  Blob Cut(proto::Chunk& chunk);
  // Whether the runs that are due begin with all of those of `chunk`.
  [[nodiscard]] bool WantsAllOf(const EncodedChunk& chunk) const;
  // Of the source. It holds the next run that is due.
  [[nodiscard]] const EncodedChunk& ChunkDue() const;
  void Describe(proto::Chunk& chunk);

  std::shared_ptr<const EncodedModel> model_;
  std::shared_ptr<const std::vector<HeldRun>> held_;
  std::deque<Difference> differences_;
  std::shared_ptr<const Share> holds_;  // Only of a patch.
  std::span<const HeldRun> due_;
  bool done_ = false;
};

}  // namespace headwater::regional
