// What hubs compare of a version, and what the ledger then records of it.
#pragma once

#include "base/convert.h"

namespace headwater {

struct Attestation {
  Version version;
  Digest momentum{};  // Zero if it isn't known, as in ledgers of format 4 and before.

  // Whether they differ in something that both know.
  [[nodiscard]] bool Contradicts(const Attestation& other) const {
    return version != other.version ||
           (momentum != other.momentum && momentum != Digest() && other.momentum != Digest());
  }
};

inline proto::Version ToProto(const Attestation& attestation) {
  proto::Version out = ToProto(attestation.version);
  if (attestation.momentum != Digest()) *out.mutable_momentum() = ToProto(attestation.momentum);
  return out;
}

inline Attestation AttestationOf(const proto::Version& version) {
  return {FromProto(version), FromProto(version.momentum())};
}

}  // namespace headwater
