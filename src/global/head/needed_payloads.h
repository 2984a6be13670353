// The payloads that agreement may yet choose, and whether the hub can vouch for them.
//
// A stripe drops a step that seems to have lost. So its word that it holds one counts only if it
// had been told to keep it, and it is told so for as long as anyone may rely on that word.
#pragma once

#include <map>

#include "global/head/head_context.h"
#include "global/head/stripe_orders.h"
#include "global/head/stripe_reports.h"

namespace headwater {

class NeededPayloads {
 public:
  NeededPayloads(const HeadContext& context, const StripeOrders& orders,
                 const StripeReports& reports)
      : context_(context), orders_(orders), reports_(reports) {}

  // Each call keeps the payload needed for a while. The manifest must have one.
  bool Hold(const proto::Manifest& manifest);
  bool Hold(const proto::FirstOffer& first) { return Hold(first.payload(), 0, first.shards()); }

  // Forgets those that are decided, or that nobody has asked about lately.
  void Describe(proto::Course& course);

 private:
  struct Need {
    proto::NeededPart whole;
    std::uint64_t since_course = 0;
    Instant asked_at;
  };

  bool Hold(const proto::PayloadRef& payload, VersionNumber version, std::uint32_t shards,
            std::uint64_t restores = 0);

  const HeadContext& context_;
  const StripeOrders& orders_;
  const StripeReports& reports_;
  std::map<Digest, Need> needs_;
};

}  // namespace headwater
