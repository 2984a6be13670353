#include "base/convert.h"

namespace headwater {

proto::Digest ToProto(const Digest& digest) {
  proto::Digest out;
  out.set_high(digest.high);
  out.set_low(digest.low);
  return out;
}

proto::Version ToProto(const Version& version) {
  proto::Version out;
  out.set_number(version.number);
  *out.mutable_digest() = ToProto(version.digest);
  return out;
}

proto::DeltaId ToProto(const DeltaId& delta) {
  proto::DeltaId out;
  out.set_region(delta.region);
  out.set_incarnation(delta.incarnation);
  out.set_sequence(delta.sequence);
  return out;
}

proto::Progress ToProto(const Progress& progress) {
  proto::Progress out;
  out.set_steps(progress.steps);
  out.set_tokens(progress.tokens);
  out.set_unit(static_cast<std::uint32_t>(progress.unit));
  out.set_rewinds(progress.rewinds);
  out.set_lineage(progress.lineage);
  out.set_restored_at(progress.restore.version);
  out.set_restored_from(progress.restore.from);
  out.set_undone_steps(progress.restore.undone_steps);
  return out;
}

proto::ModelSpec ToProto(const std::vector<TensorSpec>& tensors) {
  proto::ModelSpec out;
  for (const TensorSpec& tensor : tensors) {
    proto::TensorSpec& added = *out.add_tensors();
    added.set_name(tensor.name);
    added.mutable_shape()->Add(tensor.shape.begin(), tensor.shape.end());
    added.set_averaged(tensor.dtype == DType::kWideInt64);
    added.set_dtype(
        static_cast<std::uint32_t>(added.averaged() ? DType::kExactInt64 : tensor.dtype));
    added.set_buffer(tensor.buffer);
    added.set_kind(static_cast<std::uint32_t>(tensor.kind));
    added.mutable_fingerprint()->Add(tensor.fingerprint.begin(), tensor.fingerprint.end());
    added.mutable_aliases()->Add(tensor.aliases.begin(), tensor.aliases.end());
  }
  return out;
}

Digest FromProto(const proto::Digest& digest) { return {digest.high(), digest.low()}; }

Version FromProto(const proto::Version& version) {
  return {version.number(), FromProto(version.digest())};
}

DeltaId FromProto(const proto::DeltaId& delta) {
  return {delta.region(), delta.incarnation(), delta.sequence()};
}

Progress FromProto(const proto::Progress& progress) {
  return {progress.steps(),
          progress.tokens(),
          {progress.restored_at(), progress.restored_from(), progress.undone_steps()},
          UnitNumbered(progress.unit()),
          progress.rewinds(),
          progress.lineage()};
}

std::vector<TensorSpec> FromProto(const proto::ModelSpec& model) {
  std::vector<TensorSpec> out;
  for (const proto::TensorSpec& tensor : model.tensors()) {
    out.push_back(
        {.name = tensor.name(),
         .shape = {tensor.shape().begin(), tensor.shape().end()},
         .dtype = tensor.averaged() ? DType::kWideInt64 : static_cast<DType>(tensor.dtype()),
         .buffer = tensor.buffer(),
         .aliases = {tensor.aliases().begin(), tensor.aliases().end()},
         .kind = static_cast<TensorKind>(tensor.kind()),
         .fingerprint = {tensor.fingerprint().begin(), tensor.fingerprint().end()}});
  }
  return out;
}

ShareProto ToProto(const Share& share) {
  ShareProto parts;
  for (const StridedRange& part : share.parts()) {
    proto::StridedRange& added = *parts.Add();
    added.set_first(part.first);
    added.set_count(part.count);
    added.set_repeats(part.times - 1);
    if (part.times > 1) added.set_stride(part.stride);
  }
  return parts;
}

Result<Share> FromProto(const ShareProto& share, std::uint64_t values) {
  std::uint64_t room = Share::kMaxRanges;
  for (const proto::StridedRange& part : share) {
    if (part.repeats() >= room) {
      return Error{ErrorCode::kRefused,
                   "a rank may hold at most " + std::to_string(Share::kMaxRanges) + " ranges"};
    }
    room -= part.repeats() + 1;
  }
  Share read;
  for (const proto::StridedRange& part : share) {
    for (std::uint64_t index = 0; part.count() > 0 && index <= part.repeats(); ++index) {
      const std::uint64_t first = part.first() + index * part.stride();
      if (first < read.end() || first > values || part.count() > values - first) {
        return Error{ErrorCode::kRefused,
                     "the ranges that a rank holds must ascend and lie in the model"};
      }
      read.Append({first, part.count()});
    }
  }
  return read;
}

}  // namespace headwater
