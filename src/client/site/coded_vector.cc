#include "client/site/coded_vector.h"

#include <algorithm>
#include <limits>

#include "base/runs.h"
#include "numeric/buffer_writes.h"
#include "numeric/held_digest.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

constexpr std::size_t kMaxSpares = 1;

}  // namespace

CodedVector::CodedVector(std::span<const Range> runs, std::uint64_t parameter_values, Codec codec,
                         std::span<const std::uint64_t> seams)
    : runs_(runs),
      parameter_values_(parameter_values),
      codec_(codec),
      seams_(seams),
      offsets_{0},
      places_{0} {
  for (const Range& run : runs) {
    offsets_.push_back(offsets_.back() + MaxEncodedBytes(CodecOf(run), run.count));
    places_.push_back(places_.back() + run.count);
  }
  bytes_.resize(offsets_.back());
}

ByteView CodedVector::run(std::size_t index) const {
  return ByteView(bytes_).subspan(offsets_[index], offsets_[index + 1] - offsets_[index]);
}

void CodedVector::Apply(std::size_t index, std::span<float> model) const {
  if (!holds_buffers(index)) return AddDecoded(run(index), 1, model);
  const TileScratch writes(model.size());
  AddDecoded(run(index), 1, *writes);
  ApplyWrites(*writes, model);
}

void CodedVector::Add(const CodedVector& difference, const Range& runs) {
  for (std::size_t index = runs.first; index < runs.end(); ++index) {
    const TileScratch sum(runs_[index].count);
    AddDecoded(run(index), 1, *sum);
    difference.Apply(index, *sum);
    Set(index, *sum);
  }
}

Digest CodedVector::DigestOf(const Range& runs, const Share& held) const {
  return DigestOfHeld(held, runs.Of(runs_),
                      ByteView(bytes_).subspan(offsets_[runs.first], BytesOf(runs)));
}

void CodedVector::Set(std::size_t index, std::span<float> values) {
  Encode(CodecOf(runs_[index]), values,
         std::span(bytes_).subspan(offsets_[index], run(index).size()), {seams_, places_[index]});
}

std::span<std::byte> CodedVector::SetBlocks(std::size_t index) {
  return RoomForBlocks(CodecOf(runs_[index]), runs_[index].count,
                       std::span(bytes_).subspan(offsets_[index], run(index).size()));
}

std::optional<ByteView> CodedVector::BlocksOf(std::size_t index) const {
  return BlocksIn(CodecOf(runs_[index]), run(index), runs_[index].count);
}

Range CodedVector::RunsIn(Range values) const {
  const auto before = [this](std::uint64_t value) {
    return static_cast<std::uint64_t>(std::ranges::lower_bound(runs_, value, {}, &Range::first) -
                                      runs_.begin());
  };
  return {before(values.first), before(values.end()) - before(values.first)};
}

ByteView CodedVector::TakeChunk(Range& left, proto::Chunk& chunk) const {
  const std::size_t first = left.first;
  std::size_t end = first;
  for (std::uint64_t values = 0; end < left.end(); ++end) {
    values += runs_[end].count;
    if (values > kChunkValues) break;
    proto::ValueRange* range = chunk.add_runs();
    range->set_first(runs_[end].first);
    range->set_count(runs_[end].count);
  }
  left = {end, left.end() - end};
  chunk.set_last(left.count == 0);
  return ByteView(bytes_).subspan(offsets_[first], offsets_[end] - offsets_[first]);
}

Status CodedVector::PutChunk(Range& left, const proto::Chunk& chunk, ByteView body) {
  const std::size_t first = left.first;
  const std::size_t end = first + static_cast<std::size_t>(chunk.runs_size());
  const auto same = [](const proto::ValueRange& theirs, const Range& ours) {
    return theirs.first() == ours.first && theirs.count() == ours.count;
  };
  if (end > left.end() || (chunk.last() && end != left.end()) ||
      body.size() != offsets_[end] - offsets_[first] ||
      !std::ranges::equal(chunk.runs(), runs_.subspan(first, end - first), same)) {
    return Error{ErrorCode::kCorrupt, "a chunk doesn't hold the runs that were due"};
  }
  std::copy_n(body.data(), body.size(), bytes_.data() + offsets_[first]);
  for (std::size_t index = first; index < end; ++index) {
    if (const auto size = Inspect(run(index), runs_[index].count); !size.ok()) return size.error();
  }
  left = {end, left.end() - end};
  return {};
}

std::shared_ptr<CodedVector> CodedVectorPool::Get(Codec codec) {
  std::unique_ptr<CodedVector> vector;
  if (const std::scoped_lock lock(mutex_); !spares_.empty() && codec.bits != kLossless.bits) {
    vector = std::move(spares_.back());
    spares_.pop_back();
  }
  if (!vector || vector->codec().bits != codec.bits)
    vector = std::make_unique<CodedVector>(runs_, parameter_values_, codec, seams_);
  return {vector.release(),
          [this](CodedVector* used) { Return(std::unique_ptr<CodedVector>(used)); }};
}

void CodedVectorPool::Return(std::unique_ptr<CodedVector> vector) {
  // A lossless vector is a whole copy of the range, which is too much to keep idle.
  if (vector->lossless()) return;
  const std::scoped_lock lock(mutex_);
  if (spares_.size() < kMaxSpares) spares_.push_back(std::move(vector));
}

}  // namespace headwater
