// The regional tier's decisions, as one state machine: messages and time in, orders out. It hands
// vectors on and never looks into one.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/config.h"
#include "region/admission.h"
#include "region/exchange.h"
#include "region/model_feed.h"
#include "region/receipt_book.h"
#include "region/rounds.h"
#include "region/site_log.h"
#include "region/upload.h"

namespace headwater::regional {

// Carries out a Region's orders, in order. No call may wait, or call back before it returns.
class RegionDriver {
 public:
  virtual ~RegionDriver() = default;

  virtual void Send(ConnectionId connection, proto::ToSite message) = 0;
  // After what was sent has left. The Region ignores the connection from then on.
  virtual void Disconnect(ConnectionId connection) = 0;
  // Answered by OnUploaded.
  virtual void Expect(ConnectionId connection, Upload upload) = 0;
  // Sends the runs that intersect `holds`. Answered by OnModelSent.
  virtual void Stream(ModelFeed::Transfer transfer, const std::vector<Range>& holds) = 0;

  // Answered by OnGathered, OnFolded, OnCopied and OnSeeded.
  virtual void Gather(std::vector<SiteUpdate> updates) = 0;
  virtual void Fold(std::vector<SiteUpdate> updates, double seconds) = 0;
  virtual void CopyModel() = 0;
  // `label` is empty for first weights.
  virtual void Seed(SiteUpdate weights, std::optional<RegionalLabel> label) = 0;
};

// Call Advance after any other change, and at the time that it returns.
class Region {
 public:
  Region(const ClusterConfig& config, RegionId self, std::uint64_t hub_nonce, RegionDriver& driver);

  // From connections.
  void OnHello(ConnectionId connection, Applicant applicant, Instant now);
  void OnBadHello(ConnectionId connection, const std::string& name, const std::string& reason);
  void OnHeard(ConnectionId connection, Instant now);
  void OnMessage(ConnectionId connection, const proto::FromSite& message, Instant now);
  void OnUploaded(ConnectionId connection, StagedPart part, Instant now);
  void OnModelSent(ConnectionId connection) { feed_.Sent(connection); }
  void OnClosed(ConnectionId connection, const std::string& reason);

  // From the vectors.
  void OnPublished(const Publication& publication);
  void OnGathered() { rounds_.Gathered(); }
  void OnFolded(const Publication& publication, Instant now);
  void OnCopied(std::shared_ptr<const EncodedModel> whole) { feed_.Copied(std::move(whole)); }
  void OnSeeded();

  // From the global tier.
  void WantFirstWeights() { admission_.WantFirstWeights(true); }
  void OnAdopted(bool published);
  void OnGranted(std::uint64_t incarnation);
  void OnJudged(std::uint64_t sequence, Verdict verdict);

  // Returns when to call it again at the latest.
  Instant Advance(Instant now);

  [[nodiscard]] RegionStatus status() const;

 private:
  struct Donation {
    Admission::Request request;
    Exchange exchange;
  };

  // Membership, in region_members.cc.
  void Welcome(ConnectionId connection, const Applicant& hello);
  void Review();
  void Admit(SiteEntry& site);
  void AskDonor(Instant now);
  void OnGiftPart(const Roster::Place& place, StagedPart part);
  void Refuse(SiteId site, const std::string& reason);
  void SendRefusal(ConnectionId connection, const std::string& reason, bool name_in_use);
  void Remove(SiteId site, const std::string& state, const std::string& reason);

  // Rounds, in region.cc.
  Status Handle(const Roster::Place& place, const proto::FromSite& message, Instant now);
  Status OnOffer(const Roster::Place& place, const proto::Offer& offer, Instant now);
  void FeedModels();
  void SeatSites(Instant now);
  void RunRounds(Instant now);
  void Call(SiteEntry& site);
  void Credit(const SiteEntry& site);
  void EndExchange(SiteId site);
  std::vector<SiteUpdate> Collect(const std::vector<Rounds::Delivery>& deliveries);
  void SendAllReceipts();
  void SendReceipts(ConnectionId connection, std::uint64_t session);
  void SendVerdict(ConnectionId connection, const proto::Judged& verdict);

  Duration silence_;
  Codec codec_;
  std::uint64_t hub_nonce_;
  RegionDriver& driver_;

  Roster roster_;
  Admission admission_;
  Rounds rounds_;
  ModelFeed feed_;
  ReceiptBook book_;
  SiteLog log_;

  bool review_due_ = false;
  std::optional<Donation> donation_;
  bool seeding_ = false;  // A donation is with the driver.
  std::map<SiteId, Exchange> exchanges_;
  std::map<SiteId, SiteUpdate> delivered_;
};

}  // namespace headwater::regional
