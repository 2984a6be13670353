// An update or a model, as the encoded runs that go on the wire.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "numeric/codec.h"
#include "proto/site.pb.h"

namespace headwater {

class CodedVector {
 public:
  // The bytes start undefined. `runs` are as in proto::Chunk, and `parameter_values` is the whole
  // vector's. They and Packing::seams must outlive the vector.
  CodedVector(std::span<const Range> runs, std::uint64_t parameter_values, Codec codec,
              std::span<const std::uint64_t> seams = {});

  [[nodiscard]] Codec codec() const { return codec_; }
  [[nodiscard]] bool lossless() const { return codec_.bits == kLossless.bits; }
  [[nodiscard]] std::size_t runs() const { return runs_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_.size(); }
  [[nodiscard]] std::size_t BytesOf(const Range& runs) const {
    return offsets_[runs.end()] - offsets_[runs.first];
  }
  [[nodiscard]] ByteView run(std::size_t index) const;
  [[nodiscard]] bool holds_buffers(std::size_t index) const {
    return runs_[index].first >= parameter_values_;
  }
  // Of the packed vector.
  [[nodiscard]] Range range(std::size_t index) const {
    return {places_[index], runs_[index].count};
  }

  // For a model's difference: adds a run of parameters to `model`, or writes one of buffers.
  void Apply(std::size_t index, std::span<float> model) const;
  // These two are for some runs of a lossless model. The second is DigestOfHeld.
  void Add(const CodedVector& difference, const Range& runs);
  [[nodiscard]] Digest DigestOf(const Range& runs, const Share& held) const;

  // Uses up `values`.
  void Set(std::size_t index, std::span<float> values);
  // RoomForBlocks and BlocksIn of numeric/codec.h, for a run of parameters.
  std::span<std::byte> SetBlocks(std::size_t index);
  [[nodiscard]] std::optional<ByteView> BlocksOf(std::size_t index) const;

  // The indexes of the runs that begin in these `values` of the whole vector.
  [[nodiscard]] Range RunsIn(Range values) const;
  // `left` holds the indexes of a part's runs that are yet to move. Both take a chunk's off it.
  // Describes the next chunk, and returns its body.
  ByteView TakeChunk(Range& left, proto::Chunk& chunk) const;
  // Stores a peer's chunk, if it holds the finite values of the next runs.
  Status PutChunk(Range& left, const proto::Chunk& chunk, ByteView body);

 private:
  [[nodiscard]] Codec CodecOf(const Range& run) const {
    return LanCodec(codec_, run.first >= parameter_values_);
  }

  std::span<const Range> runs_;
  std::uint64_t parameter_values_;
  Codec codec_;
  std::span<const std::uint64_t> seams_;
  std::vector<std::size_t> offsets_;   // Of each run, and of the end.
  std::vector<std::uint64_t> places_;  // The same in the packed vector.
  Bytes bytes_;
};

// Reuses the memory of vectors, since fresh pages cost more than the pass that fills them.
// Safe to share between threads. It must outlive its vectors.
class CodedVectorPool {
 public:
  // The arguments are CodedVector's.
  CodedVectorPool(std::uint64_t parameter_values, std::span<const std::uint64_t> seams)
      : parameter_values_(parameter_values), seams_(seams) {}

  // Only before the first Get.
  void set_runs(std::vector<Range> runs) { runs_ = std::move(runs); }
  std::shared_ptr<CodedVector> Get(Codec codec);

 private:
  void Return(std::unique_ptr<CodedVector> vector);

  std::uint64_t parameter_values_;
  std::span<const std::uint64_t> seams_;
  std::vector<Range> runs_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<CodedVector>> spares_;
};

}  // namespace headwater
