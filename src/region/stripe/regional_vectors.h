// One stripe of the region's vectors, and the passes over them.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/floats.h"
#include "base/ids.h"
#include "numeric/codec.h"
#include "region/stripe/round_steps.h"
#include "region/stripe/shared_vectors.h"

namespace headwater::regional {

// R is the regional model, A the progress that no delta holds yet, and P what sites have been told.
// Each pass goes run by run, so that a vector makes one trip through memory, on all cores.
// Runs have the offsets of the whole vector.
class RegionalVectors {
 public:
  RegionalVectors(const Layout& layout, StripeId stripe, std::uint32_t stripes, Codec codec,
                  const std::optional<PanelRule>& rule);

  // Adds to a sum that the next Fold takes in, so that the updates' memory can be freed.
  void Gather(std::span<const WeightedUpdate> updates);

  // With the step s that RoundSteps makes:  R += s;  A += s;  P += Q(R - P).  Returns Q(R - P).
  // For buffers, A and R take the round's snapshot, and P = R, by writes.
  // With `delta_only`, R lacks s until the next predictions draw it in from A.
  EncodedModel Fold(std::span<const WeightedUpdate> updates, float gathered_weight,
                    std::span<const float> decay, bool thin = false, bool delta_only = false);
  // P = R.
  void PublishExactly();
  // R = `model`.
  void Resume(const WeightedUpdate& model);
  // R = P, which is `kept` unless that is empty.
  void ResumeFromPublished(Floats kept);
  // No pass may follow.
  Floats TakePublished() { return std::move(published_); }

  // A portion of P, losslessly.
  [[nodiscard]] EncodedModel EncodePublished(std::uint32_t portion, std::uint32_t portions) const;
  // Of R.
  [[nodiscard]] double ParameterSquares();
  // Of P.
  [[nodiscard]] std::vector<Digest> ShardDigests() const;

  [[nodiscard]] SharedVectors& shared() { return shared_; }
  [[nodiscard]] const Range& range() const { return range_; }

 private:
  // Gets a run, scratch space of its length, and room for its codes.
  using RunWork = std::function<void(const Range&, std::span<float>, std::span<std::byte>)>;

  // Adds the updates' buffers to the round's snapshot, which A and R take if the round `ends`.
  void MixSnapshots(std::span<const WeightedUpdate> updates, bool ends);
  // P = R for a run of buffers. `writes` is scratch space.
  void PublishWrites(const Range& local, std::span<float> writes, std::span<std::byte> codes);
  [[nodiscard]] Codec CodecOf(Codec codec, const Range& run) const;
  [[nodiscard]] EncodedModel EncodeRuns(std::span<const Range> runs, Codec codec,
                                        const RunWork& work) const;
  [[nodiscard]] Range Local(const Range& run) const {
    return {run.first - range_.first, run.count};
  }
  [[nodiscard]] Range InBuffers(const Range& run) const {
    return {run.first - (range_.end() - written_.size()), run.count};
  }

  SharedVectors shared_;
  Range range_;
  Codec codec_;
  std::vector<Range> runs_;
  Floats published_;
  RoundSteps steps_;  // Of the parameters.
  Floats written_;    // These two are the SnapshotMix of the buffers.
  Floats writers_;
};

}  // namespace headwater::regional
