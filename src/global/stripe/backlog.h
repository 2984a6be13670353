// Tells whether a stripe has so much to fetch or to serve that it could use more of the link.
#pragma once

#include <vector>

#include "global/stripe/archive.h"

namespace headwater {

class Backlog {
 public:
  Backlog(const StripeContext& context, const Archive& archive)
      : context_(context), archive_(archive) {}

  // A deep fetch takes budget from every hub's other stripes for seconds. So this first puts such
  // payloads off, for as long as another machine of the region needs to offer them.
  void Admit(std::vector<WantedPayload>& wanted);
  void OnAsked(const proto::WantShards& want);
  // The head fetches and serves the ledger's chapters on this stripe's share of the link.
  void OnAgreement(const proto::AgreementMessage& message);
  void Describe(proto::StripeReport& report) const;

 private:
  [[nodiscard]] bool IsDeep(const PayloadId& payload) const;

  const StripeContext& context_;
  const Archive& archive_;
  std::optional<Instant> deep_since_;
  Instant fetching_until_;
  Instant serving_until_;
};

}  // namespace headwater
