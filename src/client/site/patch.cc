#include "client/site/patch.h"

#include "config/config.h"

namespace headwater {

Status Patch::PutDifference(std::size_t part, const proto::Chunk& chunk, ByteView body) {
  if (!first_ || !ValidModelBits(chunk.patch_bits())) {
    return Error{ErrorCode::kCorrupt, "a stripe sent a patch that is malformed or out of turn"};
  }
  Part& own = parts_[part];
  if (own.runs_left.count == 0) {
    std::shared_ptr<CodedVector>& room = rooms_[{own.differences.size(), chunk.patch_bits()}];
    if (!room) room = weights_.RoomForModel({static_cast<double>(chunk.patch_bits())});
    own.differences.push_back(room);
    own.runs_left = room->RunsIn(weights_.parts().values[part]);
  }
  return own.differences.back()->PutChunk(own.runs_left, chunk, body);
}

void Patch::PutDigest(std::size_t part, const Range& runs, const Digest& digest) {
  parts_[part].digests.emplace_back(runs, digest);
}

std::uint64_t Patch::ApplyTo(CodedVector& model) const {
  std::uint64_t unlike = 0;
  for (const auto& [index, part] : parts_) {
    bool alike = part.runs_left.count == 0;
    if (first_ && alike) {
      const Range runs = model.RunsIn(weights_.parts().values[index]);
      weights_.CopyModel(runs, model);
      for (const auto& difference : part.differences) model.Add(*difference, runs);
    }
    for (const auto& [runs, digest] : part.digests) {
      alike = alike && model.DigestOf(runs, weights_.held()) == digest;
    }
    if (!alike) unlike |= std::uint64_t{1} << weights_.parts().stripes[index];
  }
  return unlike;
}

}  // namespace headwater
