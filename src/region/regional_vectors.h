// The region's vectors, and the passes over them.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/floats.h"
#include "numeric/codec.h"
#include "region/update.h"

namespace headwater::regional {

struct WeightedUpdate {
  const SiteUpdate* update = nullptr;
  float weight = 0;
};

// Decodes an update whose parts are finite.
Floats Decode(const SiteUpdate& update);

// R is the regional model, A the progress that no delta holds yet, and P what sites have been told.
// Each pass goes run by run, so that a vector makes one trip through memory, on a few threads.
class RegionalVectors {
 public:
  RegionalVectors(std::shared_ptr<const Layout> layout, Codec codec);

  // Adds to a sum that the next Fold takes in, so that the updates' memory can be freed.
  void Gather(std::span<const WeightedUpdate> updates);
  void DropGathered() { has_gathered_ = false; }

  // s = sum(weight d) + gathered_weight * gathered;  R += s;  A += s;  P += Q(R - P).
  // Returns Q(R - P).
  std::vector<EncodedChunk> Fold(std::span<const WeightedUpdate> updates, float gathered_weight);
  // Only P += Q(R - P).
  std::vector<EncodedChunk> Publish();
  // P = R.
  void PublishExactly() { published_ = regional_; }

  // P, losslessly.
  [[nodiscard]] std::vector<EncodedChunk> EncodePublished() const;

  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }
  [[nodiscard]] std::span<float> regional() { return regional_; }
  [[nodiscard]] std::span<float> progress() { return progress_; }

 private:
  // Gets a run, scratch space of its length, and room for its codes.
  using RunWork = std::function<void(const Range&, std::span<float>, std::span<std::byte>)>;

  void ForEachChunk(const std::function<void(std::size_t, std::span<const Range>)>& work) const;
  [[nodiscard]] std::vector<EncodedChunk> EncodeRuns(Codec codec, const RunWork& work) const;
  void PublishRun(const Range& run, std::span<float> scratch, std::span<std::byte> codes);

  std::shared_ptr<const Layout> layout_;
  Codec codec_;
  std::vector<Range> runs_;
  Floats regional_;
  Floats progress_;
  Floats published_;
  Floats gathered_;  // Allocated only by a region with more sites than credit.
  bool has_gathered_ = false;
};

}  // namespace headwater::regional
