// Between the public types and their protobuf forms.
#pragma once

#include "headwater/types.h"
#include "proto/common.pb.h"

namespace headwater {

proto::Digest ToProto(const Digest& digest);
proto::Version ToProto(const Version& version);
proto::DeltaId ToProto(const DeltaId& delta);
proto::Progress ToProto(const Progress& progress);
proto::ModelSpec ToProto(const std::vector<TensorSpec>& tensors);

Digest FromProto(const proto::Digest& digest);
Version FromProto(const proto::Version& version);
DeltaId FromProto(const proto::DeltaId& delta);
Progress FromProto(const proto::Progress& progress);
std::vector<TensorSpec> FromProto(const proto::ModelSpec& model);

}  // namespace headwater
