// Lets sites in and out of a region, and asks one for its weights while the hub has none.
#pragma once

#include <optional>
#include <string>

#include "config/config.h"
#include "region/head/admission.h"
#include "region/head/exchange.h"
#include "region/head/mail.h"
#include "region/head/model_feed.h"
#include "region/regional_tier.h"

namespace headwater::regional {

class Membership {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Just before the roster forgets the site.
    virtual void OnRemoved(SiteId site) = 0;
    // Answer with Seeded. `label` is empty for first weights.
    virtual void Seed(SiteUpdate weights, const std::optional<RegionalLabel>& label) = 0;
  };
  struct Parts {
    RegionDriver& driver;
    StripeGroup& stripes;
    Roster& roster;
    ModelFeed& feed;
    Mail& mail;
    SiteLog& log;
    Listener& listener;
  };

  Membership(const ClusterConfig& config, std::uint64_t hub_nonce, const Parts& parts);

  // From connections and stripes.
  void OnHello(ConnectionId connection, Applicant applicant, Instant now);
  void OnBadHello(ConnectionId connection, const std::string& name, const std::string& reason,
                  bool other_model = false);
  void OnHeard(ConnectionId connection, Instant now);
  void OnClosed(ConnectionId connection, const std::string& reason);
  void OnAttached(ConnectionId connection);
  void OnDataClosed(StripeId stripe, const proto::RegionReport::Closed& closed);
  void OnGift(const Roster::Place& place, const Squares& squares);
  void OnGiftArriving(UpdateId gift, Instant now);

  // Sites that hold a model are about to dial, so the hub's first version may wait for one's gift.
  void AwaitReturns(Instant now);
  void WantFirstWeights() { admission_.WantFirstWeights(!has_first_weights_); }
  void Seeded(proto::RegionPass::Kind pass);
  // Just before the region takes its first version from the hub.
  void OnRunLayout(const std::shared_ptr<const Layout>& layout);
  void SetDrained(proto::DrainLevel drained);
  void SetAdrift(bool adrift);
  // As in proto::Welcome.
  void SetRunHasBegun(bool has_begun) { run_has_begun_ = has_begun; }
  void SetJoiningPoint(const JoiningPoint& point) { joining_point_ = point; }
  // For good.
  void Refuse(SiteId site, const std::string& reason);
  void Remove(SiteId site, const std::string& state, const std::string& reason);
  // Returns when to call it again at the latest. Versions come `period` apart.
  Instant Advance(Instant now, Duration period);

  // For a change, after which the sites that wait are judged again.
  Admission& Revise() {
    review_due_ = true;
    return admission_;
  }
  [[nodiscard]] const Admission& admission() const { return admission_; }
  [[nodiscard]] const std::vector<TensorSpec>& offered_constants() const { return offered_; }
  [[nodiscard]] SiteId newcomer() const { return newcomer_; }  // As in RegionView.
  // Whether a restarted hub's first model is on its way from a site.
  [[nodiscard]] bool resuming(Instant now) const;
  [[nodiscard]] bool asked(SiteId site) const {
    return donation_ && donation_->request.site == site;
  }

 private:
  enum class Ground { kAny, kNameInUse, kOtherModel, kEarlierRun };
  struct Donation {
    Admission::Request request;
    Exchange exchange;
    Instant asked_at;
  };

  Status CheckModel(Applicant& applicant) const;
  void CountFp32(Applicant& rank) const;
  void Welcome(ConnectionId connection, const Applicant& hello);
  void Review(Instant now, Duration period);
  bool AwaitsNewerVersion(SiteEntry& site, Instant now, Duration period) const;
  void Admit(SiteEntry& site);
  void ReplaceSlowDonor(Instant now);
  void AskDonor(Instant now);
  // Whether the run has a model, and this rank has another.
  [[nodiscard]] bool Differs(const Applicant& applicant) const;
  // Such a rank dials again by itself, so it isn't reported as refused.
  [[nodiscard]] bool IsReordered(const Applicant& applicant) const;
  void SendRefusal(ConnectionId connection, const std::string& reason, Ground ground);
  void SendDrained(ConnectionId connection);
  void SendAdrift(ConnectionId connection);

  Duration silence_;
  int lan_bits_;
  int model_bits_;
  bool from_backup_;
  std::uint64_t hub_nonce_;
  RegionDriver& driver_;
  StripeGroup& stripes_;
  Roster& roster_;
  ModelFeed& feed_;
  Mail& mail_;
  SiteLog& log_;
  Listener& listener_;

  Admission admission_;
  std::vector<TensorSpec> offered_;
  JoiningPoint joining_point_;
  SiteId newcomer_ = 0;
  bool review_due_ = false;
  proto::DrainLevel drained_ = proto::NOT_DRAINED;
  bool adrift_ = false;
  bool run_has_begun_ = false;
  std::optional<Instant> returns_due_at_;
  std::optional<Instant> gift_stalled_at_;  // Once a site was asked for its P, unless more comes.
  std::optional<Donation> donation_;
  bool seeding_ = false;              // A gift waits for its pass.
  std::vector<RegionalLabel> given_;  // By the ranks of the last donor.
  bool has_first_weights_ = false;
};

}  // namespace headwater::regional
