// The regional tier's decisions, as one state machine: messages and time in, orders out. It runs at
// the head, and never sees a vector.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/config.h"
#include "numeric/codec.h"
#include "region/head/admission.h"
#include "region/head/exchange.h"
#include "region/head/model_feed.h"
#include "region/head/receipt_book.h"
#include "region/head/rounds.h"
#include "region/head/site_log.h"
#include "region/head/stripe_group.h"

namespace headwater::regional {

// Carries out a Region's orders, in order. No call may wait, or call back before it returns.
class RegionDriver : public StripeLinks {
 public:
  virtual void Send(ConnectionId connection, proto::ToSite message) = 0;
  // After what was sent has left. The Region ignores the connection from then on.
  virtual void Disconnect(ConnectionId connection) = 0;
  // Whether bytes have come that no thread has got round to.
  [[nodiscard]] virtual bool HasUnread(ConnectionId connection) const = 0;
};

// Call Advance soon after any other change, and at the time that it returns.
class Region {
 public:
  Region(const ClusterConfig& config, RegionId self, std::uint64_t hub_nonce, RegionDriver& driver);

  // From connections.
  void OnHello(ConnectionId connection, Applicant applicant, Instant now);
  void OnBadHello(ConnectionId connection, const std::string& name, const std::string& reason);
  void OnHeard(ConnectionId connection, Instant now);
  void OnMessage(ConnectionId connection, const proto::FromSite& message, Instant now);
  void OnClosed(ConnectionId connection, const std::string& reason);

  // Fails if the stripe had no reason to send this.
  Status OnReport(StripeId stripe, const proto::RegionReport& report, Instant now);

  // From the global tier, as in RegionalTier.
  void WantFirstWeights() { admission_.WantFirstWeights(!has_first_weights_); }
  void SetIntake(Intake intake, Instant now);
  [[nodiscard]] bool at_rest(Instant now) const { return rounds_.at_rest(now); }
  void Hold() { holding_ = true; }
  [[nodiscard]] bool held() const { return holding_ && !pass_; }
  void Release();
  ClosedDelta Close(std::optional<double> seal_bits);
  void OnAdopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                 const Progress& progress);
  void SetBooks(const Books& books) { books_ = books; }
  [[nodiscard]] std::vector<Version> unvouched() const { return admission_.unvouched(); }
  void Vouch(const Version& version, bool ours);
  void Void(std::uint64_t before) { model_.Void(before); }
  void OnGranted(std::uint64_t incarnation);
  void OnJudged(const proto::Judgement& judgement, std::uint64_t parent);

  // Returns when to call it again at the latest.
  Instant Advance(Instant now);

  [[nodiscard]] RegionStatus status() const;
  [[nodiscard]] const SiteLog& log() const { return log_; }
  [[nodiscard]] const RegionalModel& model() const { return model_; }
  [[nodiscard]] std::size_t connections() const { return roster_.places().size(); }

 private:
  struct Donation {
    Admission::Request request;
    Exchange exchange;
  };

  // A pass is planned only when its turn comes, as a version may be adopted while it waits.
  struct Job {
    std::function<proto::RegionPass()> plan;
    std::function<void(const proto::RegionPass&, Instant)> then;
  };
  struct RunningPass {
    proto::RegionPass order;
    std::function<void(const proto::RegionPass&, Instant)> then;
  };

  // Passes and the stripes' reports, in region_passes.cc.
  void Gather(std::vector<SiteUpdate> updates, Instant now);
  void Fold(std::vector<SiteUpdate> updates, double seconds, Instant closed_at);
  void CopyModel();
  // `label` is empty for first weights.
  void Seed(SiteUpdate weights, const std::optional<RegionalLabel>& label);
  void Queue(Job job);
  void BeginPass();
  void EndPass(const PassResult& result, Instant now);
  void OnPublished(const Publication& publication);
  void Recovered();

  // Membership, in region_members.cc.
  Status CheckModel(Applicant& applicant) const;
  void OnAttached(ConnectionId connection);
  void OnDataClosed(StripeId stripe, const proto::RegionReport::Closed& closed);
  void Welcome(ConnectionId connection, const Applicant& hello);
  void Review();
  void Admit(SiteEntry& site);
  void AskDonor(Instant now);
  void OnGiftPart(const Roster::Place& place, const Squares& squares);
  void Refuse(SiteId site, const std::string& reason);
  void SendRefusal(ConnectionId connection, const std::string& reason, bool name_in_use);
  void Remove(SiteId site, const std::string& state, const std::string& reason);

  // Rounds, in region.cc.
  Status Handle(const Roster::Place& place, const proto::FromSite& message, Instant now);
  Status OnOffer(const Roster::Place& place, const proto::Offer& offer, Instant now);
  void OnUploaded(ConnectionId connection, const Squares& squares, Instant now);
  void FeedModels();
  void SeatSites(Instant now);
  void RunRounds(Instant now);
  void Call(SiteEntry& site);
  void Credit(const SiteEntry& site);
  void RefuseUnseen(const SiteEntry& site, const std::string& reason);
  void EndExchange(SiteId site);
  std::vector<SiteUpdate> Collect(const std::vector<SiteId>& deliveries);
  [[nodiscard]] bool Seated(const std::string& name) const;
  void SendAllReceipts();
  void SendReceipts(const RankEntry& rank);
  void SendCredit(ConnectionId connection, std::uint64_t update, const UpdateSource* upload_as);
  void SendDrained(ConnectionId connection);

  Duration silence_;
  Codec codec_;  // Of updates.
  int model_bits_;
  std::uint64_t hub_nonce_;
  RegionDriver& driver_;

  StripeGroup stripes_;
  RegionalModel model_;
  Roster roster_;
  Admission admission_;
  Rounds rounds_;
  ModelFeed feed_;
  ReceiptBook book_;
  Books books_;
  SiteLog log_;

  bool review_due_ = false;
  bool drained_ = false;
  std::optional<Donation> donation_;
  bool seeding_ = false;  // A donation waits for its pass.
  bool has_first_weights_ = false;
  UpdateId last_update_ = 0;
  std::map<SiteId, Exchange> exchanges_;
  std::map<SiteId, SiteUpdate> delivered_;

  std::deque<Job> jobs_;  // At most one each of a gather or a fold, a copy and a donation.
  std::optional<RunningPass> pass_;
  bool holding_ = false;
  std::optional<SealOrder> sealing_;  // Of a delta that some stripe may have yet to take out of A.
};

}  // namespace headwater::regional
