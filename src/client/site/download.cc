#include "client/site/download.h"

#include <algorithm>

#include "base/convert.h"
#include "base/try.h"

namespace headwater {

Download::Download(proto::Model header, std::shared_ptr<CodedVector> codes,
                   std::span<const Range> parts, std::shared_ptr<Patch> patch)
    : header_(std::move(header)), codes_(std::move(codes)), patch_(std::move(patch)) {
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
  if (patch_ && chunk.patch_bits() != 0) return patch_->PutDifference(part, chunk, body);
  Range& left = parts_[part].runs_left;
  const Range runs{left.first, static_cast<std::uint64_t>(chunk.runs_size())};
  if (patch_ && chunk.has_digest()) {
    if (runs.count > left.count || (chunk.last() && runs.count < left.count)) {
      return Error{ErrorCode::kCorrupt, "a digest isn't of the runs that were due"};
    }
    patch_->PutDigest(part, runs, FromProto(chunk.digest()));
    left = {runs.end(), left.count - runs.count};
  } else {
    HW_TRY(codes_->PutChunk(left, chunk, body));
  }
  done_bytes_ += codes_->BytesOf(runs);
  if (chunk.last()) parts_[part].state = State::kDone;
  return {};
}

bool Download::complete() const {
  return std::ranges::all_of(parts_, [](const Part& part) { return part.state == State::kDone; });
}

PartialModel::PartialModel(std::shared_ptr<CodedVector> codes, StripeParts parts,
                           std::uint32_t portions)
    : codes_(std::move(codes)), parts_(std::move(parts)), portions_(portions) {}

bool PartialModel::Fits(const proto::Model& header) const {
  const bool whole = header.kind() == proto::Model::WHOLE;
  const bool is_new =
      portions_ <= kMostPortions && header.portion() < portions_ && !held_[header.portion()];
  const bool of_use = whole ? is_new : header.kind() == proto::Model::DIFFERENCE;
  if (!of_use || header.held_portions() != held_.to_ulong()) return false;
  return held_.none() || (header.label().hub_nonce() == label_.hub_nonce() &&
                          header.label().round() == label_.round() + (whole ? 0 : 1));
}

bool PartialModel::Admits(std::size_t part, const proto::Chunk& chunk) {
  const bool is_patch = chunk.patch_bits() != 0 || chunk.has_digest();
  if (is_patch && held_.none()) patched_ |= BitOf(part);
  return is_patch == ((patched_ & BitOf(part)) != 0);
}

std::vector<Range> PartialModel::ValuesOf(std::uint32_t portion) const {
  std::vector<Range> values;
  values.reserve(parts_.values.size());
  for (const Range& stripe : parts_.values) values.push_back(PortionOf(stripe, portion, portions_));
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
  hello.set_patched_stripes(patched_);
}

void PartialModel::Add(const CodedVector& difference) const {
  for (std::size_t part = 0; part < parts_.values.size(); ++part) {
    for (std::uint32_t portion = 0; portion < portions_; ++portion) {
      if (!held_[portion] && (patched_ & BitOf(part)) == 0) continue;
      codes_->Add(difference, codes_->RunsIn(PortionOf(parts_.values[part], portion, portions_)));
    }
  }
}

}  // namespace headwater
