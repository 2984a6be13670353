#include "region/stripe/delivery.h"

#include <algorithm>
#include <utility>

#include "numeric/codec.h"

namespace headwater::regional {

Delivery::Delivery(std::shared_ptr<const EncodedModel> model,
                   std::shared_ptr<const std::vector<HeldRun>> held)
    : model_(std::move(model)), held_(std::move(held)) {
  if (model_->front().runs.empty()) return;
  const auto from = [this](std::uint64_t value) {
    return std::ranges::partition_point(
        *held_, [value](const HeldRun& run) { return run.range.first < value; });
  };
  due_ = {from(model_->front().runs.front().range.first),
          from(model_->back().runs.back().range.end())};
}

Blob Delivery::Next(proto::Chunk& chunk) {
  Blob body;
  if (!due_.empty() && WantsAllOf(ChunkDue())) {
    const EncodedChunk& whole = ChunkDue();
    for (std::size_t index = 0; index < whole.runs.size(); ++index) Describe(chunk);
    body = Blob(model_, &whole.body);
  } else {
    Bytes cut;
    for (std::uint64_t values = 0; !due_.empty(); Describe(chunk)) {
      const HeldRun& held = due_.front();
      const EncodedChunk& source = ChunkDue();
      values += held.values();
      if (values > kChunkValues || WantsAllOf(source)) break;
      const EncodedChunk::Run& run = *std::ranges::partition_point(
          source.runs, [&](const auto& each) { return each.range.end() <= held.range.first; });
      const Blocks wanted = held.blocks() << (held.range.first - run.range.first) / kBlockValues;
      AppendBlocks(run.bytes.Of(source.body), run.range.count, wanted, cut);
    }
    body = MakeBlob(std::move(cut));
  }
  done_ = due_.empty();
  chunk.set_last(done_);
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
  return *std::ranges::partition_point(*model_, [this](const EncodedChunk& chunk) {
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
