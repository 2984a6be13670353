#include "ledger/parts.h"

#include <algorithm>
#include <vector>

#include "base/convert.h"
#include "base/digest.h"

namespace headwater {

// A step's parts share its name. Version 0's are each named by their own bytes.
proto::PayloadRef JoinParts(std::span<const proto::PayloadRef> parts) {
  if (parts.size() == 1) return parts.front();
  const bool one_name = std::ranges::all_of(parts, [&](const proto::PayloadRef& part) {
    return FromProto(part.name()) == FromProto(parts.front().name());
  });
  proto::PayloadRef payload;
  std::vector<Digest> digests;
  for (const proto::PayloadRef& part : parts) {
    digests.push_back(FromProto(part.digest()));
    payload.set_bytes(payload.bytes() + part.bytes());
    proto::PayloadRef& listed = *payload.add_parts() = part;
    if (one_name) listed.clear_name();
  }
  *payload.mutable_digest() = ToProto(DigestOfParts(digests));
  *payload.mutable_name() = one_name ? parts.front().name() : payload.digest();
  return payload;
}

bool HasParts(const proto::PayloadRef& payload, std::uint32_t stripes) {
  return std::cmp_equal(payload.parts_size(), stripes == 1 ? 0 : stripes);
}

proto::PayloadRef PartOf(const proto::PayloadRef& payload, StripeId stripe) {
  if (std::cmp_greater_equal(stripe.value(), payload.parts_size())) return payload;
  proto::PayloadRef part = payload.parts(static_cast<int>(stripe));
  if (!part.has_name()) *part.mutable_name() = payload.name();
  return part;
}

}  // namespace headwater
