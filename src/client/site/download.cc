#include "client/site/download.h"

#include <algorithm>

#include "base/try.h"
#include "numeric/tiles.h"

namespace headwater {

Download::Download(proto::Model header, std::shared_ptr<CodedVector> codes,
                   std::span<const Range> parts)
    : header_(std::move(header)), codes_(std::move(codes)) {
  for (const Range& values : parts) parts_.push_back({codes_->RunsIn(values)});
  parts_.front().state = State::kBegun;
}

Status Download::Begin(std::size_t part, const proto::Model& header) {
  if (parts_[part].state != State::kAwaited || header.kind() != header_.kind() ||
      header.label().round() != header_.label().round()) {
    return Error{ErrorCode::kCorrupt, "a stripe sent a part of another model"};
  }
  parts_[part].state = State::kBegun;
  return {};
}

Status Download::Put(std::size_t part, const proto::Chunk& chunk, ByteView body) {
  if (parts_[part].state != State::kBegun) {
    return Error{ErrorCode::kCorrupt, "the hub sent a chunk out of turn"};
  }
  HW_TRY(codes_->PutChunk(parts_[part].runs_left, chunk, body));
  done_bytes_ += body.size();
  if (chunk.last()) parts_[part].state = State::kDone;
  return {};
}

bool Download::complete() const {
  return std::ranges::all_of(parts_, [](const Part& part) { return part.state == State::kDone; });
}

PartialModel::PartialModel(std::shared_ptr<CodedVector> codes, std::vector<Range> stripes,
                           std::uint32_t portions)
    : codes_(std::move(codes)), stripes_(std::move(stripes)), portions_(portions) {}

bool PartialModel::Fits(const proto::Model& header) const {
  const bool whole = header.kind() == proto::Model::WHOLE;
  const bool is_new =
      portions_ <= kMostPortions && header.portion() < portions_ && !held_[header.portion()];
  const bool of_use = whole ? is_new : header.kind() == proto::Model::DIFFERENCE;
  if (!of_use || header.held_portions() != held_.to_ulong()) return false;
  return held_.none() || (header.label().hub_nonce() == label_.hub_nonce() &&
                          header.label().round() == label_.round() + (whole ? 0 : 1));
}

std::vector<Range> PartialModel::ValuesOf(std::uint32_t portion) const {
  std::vector<Range> values;
  values.reserve(stripes_.size());
  for (const Range& stripe : stripes_) values.push_back(PortionOf(stripe, portion, portions_));
  return values;
}

void PartialModel::Note(const Download& download) {
  label_ = download.header().label();
  if (download.header().kind() != proto::Model::WHOLE) return;
  held_.set(download.header().portion());
  done_bytes_ += download.done_bytes();
}

void PartialModel::Describe(proto::Hello& hello) const {
  *hello.mutable_portions_of() = label_;
  hello.set_held_portions(static_cast<std::uint32_t>(held_.to_ulong()));
}

void PartialModel::Add(const CodedVector& difference) const {
  for (std::uint32_t portion = 0; portion < portions_; ++portion) {
    if (!held_[portion]) continue;
    for (const Range& values : ValuesOf(portion)) {
      const Range runs = codes_->RunsIn(values);
      for (std::size_t index = runs.first; index < runs.end(); ++index) {
        const TileScratch sum(codes_->run(index).size() / sizeof(float));
        AddDecoded(codes_->run(index), 1, *sum);
        difference.Apply(index, *sum);
        codes_->Set(index, *sum);
      }
    }
  }
}

}  // namespace headwater
