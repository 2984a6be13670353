// Carries a large message between heads as a parcel, so that it waits behind live traffic.
#pragma once

#include "ledger/manifest_bytes.h"
#include "mesh/turns.h"
#include "mesh/wan.h"
#include "proto/global.pb.h"

namespace headwater {

inline Parcel BulkParcel(const proto::HubMessage& message) {
  const auto& entries = message.agreement().entries();
  // With its first index in the header, a batch that is asked for twice is on its way only once.
  proto::ParcelHeader header;
  header.set_for_head(true);
  header.set_shard(static_cast<std::uint32_t>(entries.manifests().empty()
                                                  ? entries.stored_from()
                                                  : ManifestOf(entries.manifests(0)).index()));
  return {
      .header = header.SerializeAsString(),
      .body = MakeBlob(CopyBytes(AsBytes(message.SerializeAsString()))),
      .lane = Lane::kCatchUp,
      .order = FirstOrderOf(entries.stored_from() == 0 ? Cargo::kNewEntries : Cargo::kOldEntries)};
}

// Whether the parcel's body is a HubMessage.
inline bool IsBulkMessage(const std::string& header) {
  proto::ParcelHeader parsed;
  return parsed.ParseFromString(header) && parsed.for_head();
}

}  // namespace headwater
