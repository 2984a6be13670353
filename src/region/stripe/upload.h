// Checks and stages the chunks of one vector from one rank to one stripe.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "headwater/result.h"
#include "numeric/codec.h"
#include "proto/site.pb.h"
#include "region/update.h"
#include "work/swatch.h"

namespace headwater::regional {

class Upload {
 public:
  // `holds` is what the rank holds of the stripe. `parameter_values` is the whole model's. The
  // first `given_runs` don't come.
  Upload(std::shared_ptr<const std::vector<HeldRun>> holds, std::uint64_t parameter_values,
         Codec codec, std::size_t given_runs = 0);

  // Fails if the chunk isn't what had to come next. Values that aren't finite only mark the part.
  Status Add(const proto::Chunk& chunk, Bytes body);

  // What has been added since the last call.
  StagedPart Take() { return std::exchange(part_, {}); }

 private:
  void TakePatches(const HeldRun& run, ByteView codes);

  Codec codec_;
  std::uint64_t parameter_values_;
  std::shared_ptr<const std::vector<HeldRun>> holds_;  // Those before next_ are in.
  std::size_t next_ = 0;
  SwatchPlan plan_{parameter_values_};
  std::uint32_t next_patch_ = 0;
  StagedPart part_;
};

// Spent chunk bodies, for the next round's. Fresh memory would cost a page fault every 4 KiB. It
// never holds more than was staged at once. Safe to share between threads.
class BufferPool {
 public:
  Bytes Take();
  void Recycle(std::vector<WeightedUpdate> updates);

 private:
  std::mutex mutex_;
  std::vector<Bytes> free_;
};

}  // namespace headwater::regional
