// Between the public types and their protobuf forms.
#pragma once

#include "base/share.h"
#include "headwater/types.h"
#include "proto/common.pb.h"

namespace headwater {

using ShareProto = google::protobuf::RepeatedPtrField<proto::StridedRange>;

proto::Digest ToProto(const Digest& digest);
proto::Version ToProto(const Version& version);
proto::DeltaId ToProto(const DeltaId& delta);
proto::Progress ToProto(const Progress& progress);
proto::ModelSpec ToProto(const std::vector<TensorSpec>& tensors);
ShareProto ToProto(const Share& share);

Digest FromProto(const proto::Digest& digest);
Version FromProto(const proto::Version& version);
DeltaId FromProto(const proto::DeltaId& delta);
Progress FromProto(const proto::Progress& progress);
std::vector<TensorSpec> FromProto(const proto::ModelSpec& model);
// Fails unless the ranges ascend, end within `values`, and are no more than Share::kMaxRanges.
Result<Share> FromProto(const ShareProto& share, std::uint64_t values);

}  // namespace headwater
