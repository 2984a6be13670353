#include "region/stripe/delivery.h"

#include <algorithm>
#include <utility>

#include "base/convert.h"
#include "numeric/codec.h"
#include "numeric/held_digest.h"

namespace headwater::regional {

Delivery::Delivery(std::shared_ptr<const EncodedModel> model,
                   std::shared_ptr<const std::vector<HeldRun>> held)
    : model_(std::move(model)), held_(std::move(held)) {
  BeginSource();
}

void Delivery::AsPatch(std::deque<Difference> differences, std::shared_ptr<const Share> holds) {
  differences_ = std::move(differences);
  holds_ = std::move(holds);
  BeginSource();
}

void Delivery::BeginSource() {
  due_ = {};
  if (source().front().runs.empty()) return;
  const auto from = [this](std::uint64_t value) {
    return std::ranges::partition_point(
        *held_, [value](const HeldRun& run) { return run.range.first < value; });
  };
  due_ = {from(source().front().runs.front().range.first),
          from(source().back().runs.back().range.end())};
}

Blob Delivery::Next(proto::Chunk& chunk) {
  Blob body = Cut(chunk);
  if (!differences_.empty()) {
    chunk.set_patch_bits(static_cast<std::uint32_t>(differences_.front().bits));
    if (!due_.empty()) return body;
    differences_.pop_front();
    BeginSource();
    return body;
  }
  done_ = due_.empty();
  chunk.set_last(done_);
  if (!holds_) return body;
  std::vector<Range> runs;
  for (const proto::ValueRange& run : chunk.runs()) runs.push_back({run.first(), run.count()});
  *chunk.mutable_digest() = ToProto(DigestOfHeld(*holds_, runs, *body));
  return MakeBlob({});
}

Blob Delivery::Cut(proto::Chunk& chunk) {
  Blob body;
  if (!due_.empty() && WantsAllOf(ChunkDue())) {
    const EncodedChunk& whole = ChunkDue();
    for (std::size_t index = 0; index < whole.runs.size(); ++index) Describe(chunk);
    body = Blob(model_, &whole.body);
  } else {
    Bytes cut;
    for (std::uint64_t values = 0; !due_.empty(); Describe(chunk)) {
      const HeldRun& held = due_.front();
      const EncodedChunk& from = ChunkDue();
      values += held.values();
      if (values > kChunkValues || WantsAllOf(from)) break;
      const EncodedChunk::Run& run = *std::ranges::partition_point(
          from.runs, [&](const auto& each) { return each.range.end() <= held.range.first; });
      const Blocks wanted = held.blocks() << (held.range.first - run.range.first) / kBlockValues;
      AppendBlocks(run.bytes.Of(from.body), run.range.count, wanted, cut);
    }
    body = MakeBlob(std::move(cut));
  }
  return body;
}

bool Delivery::WantsAllOf(const EncodedChunk& chunk) const {
  const auto same = [](const EncodedChunk::Run& run, const HeldRun& held) {
    return run.range.first == held.range.first && run.range.count == held.values();
  };
  return due_.size() >= chunk.runs.size() &&
         std::ranges::equal(chunk.runs, due_.first(chunk.runs.size()), same);
}

const EncodedChunk& Delivery::ChunkDue() const {
  return *std::ranges::partition_point(source(), [this](const EncodedChunk& chunk) {
    return chunk.runs.back().range.end() <= due_.front().range.first;
  });
}

void Delivery::Describe(proto::Chunk& chunk) {
  proto::ValueRange& run = *chunk.add_runs();
  run.set_first(due_.front().range.first);
  run.set_count(due_.front().values());
  due_ = due_.subspan(1);
}

}  // namespace headwater::regional
