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
  // The bytes start undefined. `runs`, and Layout::seams, must outlive the vector.
  CodedVector(std::span<const Range> runs, std::uint64_t parameter_values, Codec codec,
              std::span<const std::uint64_t> seams = {});

  [[nodiscard]] Codec codec() const { return codec_; }
  [[nodiscard]] bool lossless() const { return codec_.bits == kLossless.bits; }
  [[nodiscard]] std::size_t runs() const { return runs_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_.size(); }
  [[nodiscard]] ByteView run(std::size_t index) const;

  // Uses up `values`.
  void Set(std::size_t index, std::span<float> values);

  // The indexes of the runs that begin in `values`.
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
  std::vector<std::size_t> offsets_;  // Of each run, and of the end.
  Bytes bytes_;
};

// Reuses the memory of vectors, since fresh pages cost more than the pass that fills them.
// Safe to share between threads. It must outlive its vectors.
class CodedVectorPool {
 public:
  explicit CodedVectorPool(const Layout& layout) : layout_(layout) {}

  // Only before the first Get.
  void set_runs(std::vector<Range> runs) { runs_ = std::move(runs); }
  [[nodiscard]] const std::vector<Range>& runs() const { return runs_; }
  std::shared_ptr<CodedVector> Get(Codec codec);

 private:
  void Return(std::unique_ptr<CodedVector> vector);

  const Layout& layout_;
  std::vector<Range> runs_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<CodedVector>> spares_;
};

}  // namespace headwater
