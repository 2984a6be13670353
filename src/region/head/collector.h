// Collects sites' updates as the rounds ask for them: call, offer, credit and upload.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "region/head/exchange.h"
#include "region/head/mail.h"
#include "region/head/meter.h"
#include "region/head/model_feed.h"
#include "region/head/rounds.h"

namespace headwater::regional {

// A longer step time would overflow durations.
inline constexpr double kLongestStepSeconds = 86'400;

// Of the protocol, by a site, which may dial again.
inline Error Violation(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }
// It would make the same Offer on every new connection, so it is refused for good.
inline Error BadOffer(std::string message) { return {ErrorCode::kRefused, std::move(message)}; }

class Collector {
 public:
  struct Parts {
    RegionDriver& driver;
    StripeGroup& stripes;
    Roster& roster;
    Rounds& rounds;
    RegionalModel& model;
    const ModelFeed& feed;
    Mail& mail;
    Meter& meter;
  };

  Collector(std::uint64_t max_staleness, const Parts& parts);

  // `period_s` is as in proto::Call.
  void Call(SiteEntry& site, const std::shared_ptr<const Layout>& layout, double period_s);
  Status OnOffer(const Roster::Place& place, const proto::Offer& offer, Instant now);
  // Refuses each faulty offer once its site's earlier updates have their receipts.
  void RefuseFaulty(Instant now);
  void Credit(const SiteEntry& site);
  void OnUploaded(const Roster::Place& place, const Squares& squares, Instant now);
  std::vector<SiteUpdate> Collect(const std::vector<SiteId>& deliveries);
  // An update that the site has delivered stays.
  void OnRemoved(SiteId site);

 private:
  void RefuseUnseen(const SiteEntry& site, const std::string& reason, Instant now);
  void EndExchange(SiteId site);
  void SendCredit(ConnectionId connection, std::uint64_t update, const SiteUpdate* upload_as);

  std::uint64_t max_staleness_;
  RegionDriver& driver_;
  StripeGroup& stripes_;
  Roster& roster_;
  Rounds& rounds_;
  RegionalModel& model_;
  const ModelFeed& feed_;
  Mail& mail_;
  Meter& meter_;

  std::map<SiteId, Exchange> exchanges_;
  std::multimap<SiteId, SiteUpdate> delivered_;  // A site's are in order.
  std::set<SiteId> faulty_;                      // Their offers are yet to be refused.
};

}  // namespace headwater::regional
