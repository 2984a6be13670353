// What stripes have sent in place of their parts of one portion of a whole model, as proto::Chunk
// describes: differences from the rank's own P, and the digests that they must lead to.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "client/site/weights.h"

namespace headwater {

class Patch {
 public:
  // `weights` must outlive it. Only the `first` portion begins from P.
  Patch(Weights& weights, bool first) : weights_(weights), first_(first) {}

  // Fails if the hub broke the protocol.
  Status PutDifference(std::size_t part, const proto::Chunk& chunk, ByteView body);
  void PutDigest(std::size_t part, const Range& runs, const Digest& digest);

  [[nodiscard]] bool empty() const { return parts_.empty(); }
  // For the thread that changes P. Makes these parts of `model`, which is lossless. Returns a bit
  // for each stripe that has other values.
  [[nodiscard]] std::uint64_t ApplyTo(CodedVector& model) const;

 private:
  struct Part {
    std::vector<std::shared_ptr<CodedVector>> differences;
    Range runs_left;  // Of the last of them.
    std::vector<std::pair<Range, Digest>> digests;
  };

  Weights& weights_;
  bool first_;
  std::map<std::size_t, Part> parts_;
  // By the place among a part's differences, and the bits. All parts share these.
  std::map<std::pair<std::size_t, std::uint32_t>, std::shared_ptr<CodedVector>> rooms_;
};

}  // namespace headwater
