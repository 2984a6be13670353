// Gets a residual to its shard's next owner, though a connection or a relay may drop it. The sender
// keeps it until the heir has answered, and sends it again only on the word of a process that would
// have seen it. So none counts twice.
#pragma once

#include <map>

#include "global/stripe/stripe_context.h"

namespace headwater {

class Handovers {
 public:
  explicit Handovers(const StripeContext& context) : context_(context), began_at_(context.now()) {}

  // `header` names the residual, as a delta whose sequence is the last version that it is the rest
  // of.
  void Send(RegionId heir, proto::ParcelHeader header, Blob residual, std::uint64_t order);
  // False if it has come before.
  bool OnArrival(RegionId from, std::uint64_t id, std::uint64_t version);
  void OnMessage(RegionId from, const proto::Handover& message);
  // `counts` says whether a residual of that version may still join a step.
  void Advance(const std::function<bool(std::uint64_t version)>& counts);

  [[nodiscard]] bool sending() const { return !sent_.empty(); }

 private:
  struct Sent {
    RegionId heir = 0;
    std::uint64_t version = 0;
    Parcel parcel;
    Instant first_at;
    Instant ask_at;
  };

  void Answer(RegionId to, std::uint64_t id, bool missing) const;

  const StripeContext& context_;
  const Instant began_at_;
  std::uint64_t serial_ = 0;
  std::map<std::uint64_t, Sent> sent_;
  std::map<std::uint64_t, std::uint64_t> arrived_;  // Each id's version.
};

}  // namespace headwater
