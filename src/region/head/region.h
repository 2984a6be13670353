// The regional tier's decisions, as one state machine: messages and time in, orders out. It runs at
// the head, and never sees a vector. This class joins the parts, each of which has one job.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "config/config.h"
#include "numeric/codec.h"
#include "region/head/collector.h"
#include "region/head/membership.h"
#include "region/head/pass_queue.h"
#include "region/head/provenance.h"
#include "region/head/recipe_keeper.h"
#include "region/head/returners.h"
#include "region/head/subleases.h"
#include "region/head/ward.h"

namespace headwater::regional {

// Call Advance soon after any other change, and at the time that it returns.
class Region : private Membership::Listener {
 public:
  Region(const ClusterConfig& config, RegionId self, std::uint64_t hub_nonce, RegionDriver& driver);

  // From connections.
  void OnHello(ConnectionId connection, Applicant applicant, Instant now);
  void OnBadHello(ConnectionId connection, const std::string& name, const std::string& reason) {
    membership_.OnBadHello(connection, name, reason);
  }
  void OnHeard(ConnectionId connection, Instant now) { membership_.OnHeard(connection, now); }
  // The rank has proved a later credential on that connection.
  void OnRenewed(ConnectionId connection, const Identity& credential, Instant now);
  void OnMessage(ConnectionId connection, const proto::FromSite& message, Instant now);
  void OnClosed(ConnectionId connection, const std::string& reason) {
    membership_.OnClosed(connection, reason);
  }

  // Fails if the stripe had no reason to send this.
  Status OnReport(StripeId stripe, const proto::RegionReport& report, Instant now);

  // From the global tier, as in RegionalTier.
  void SetRun(const RunView& run, Instant now);
  [[nodiscard]] RegionView view(Instant now) const;
  void AwaitReturns(Instant now) { membership_.AwaitReturns(now); }
  void WantFirstWeights() { membership_.WantFirstWeights(); }
  void OnGranted(std::uint64_t incarnation);
  void OnJudged(const proto::Judgement& judgement, std::uint64_t parent);
  void Vouch(const Version& version, bool ours);
  void Hold() { passes_.Hold(); }
  [[nodiscard]] bool held() const { return passes_.held(); }
  void Release() { passes_.Release(); }
  ClosedDelta Close(std::optional<Codec> codec);
  RegionalTier::Move MoveOnto(const Layout& layout, const Version& version,
                              std::uint64_t void_before);
  void OnAdopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                 const Progress& progress);

  // As in SiteService.
  void SetAside(bool aside, Instant now);
  // As in RoundPlan.
  void SetIdleCores(double share) { rounds_.plan().SetIdleCores(share); }

  // Returns when to call it again at the latest.
  Instant Advance(Instant now);

  // Whether the run counts this head's work now.
  [[nodiscard]] bool in_touch() const { return run_.has_leader && mail_.book().granted(); }
  [[nodiscard]] RegionStatus status() const;
  [[nodiscard]] Meter& meter() { return meter_; }
  [[nodiscard]] const SiteLog& log() const { return log_; }
  [[nodiscard]] const RegionalModel& model() const { return model_; }
  [[nodiscard]] std::size_t connections() const { return roster_.places().size(); }

 private:
  void OnRemoved(SiteId site) override;
  void Seed(SiteUpdate weights, const std::optional<RegionalLabel>& label) override;

  Status Handle(const Roster::Place& place, const proto::FromSite& message, Instant now);
  void OnUploaded(ConnectionId connection, const Squares& squares, Instant now);
  void SendRecipe(ConnectionId connection);
  void FeedModels();
  void SeatSites(Instant now);
  void RunRounds(Instant now);
  [[nodiscard]] std::uint64_t Awaited() const;
  // Whether the rounds can expect work of the site that counts.
  [[nodiscard]] bool Seated(const std::string& name) const;

  void Gather(std::vector<SiteUpdate> updates, Instant now);
  void Fold(std::vector<SiteUpdate> updates, double seconds, Instant closed_at);
  void CopyModel();
  void OnPublished(const Publication& publication);

  Codec codec_;                       // Of updates.
  bool may_thin_;                     // Whether models may have kThinModelBits.
  std::optional<Duration> takeover_;  // If the region has spares.
  RegionDriver& driver_;
  StripeGroup stripes_;
  Ward ward_;
  RegionalModel model_;
  Roster roster_;
  Provenance provenance_;
  Rounds rounds_;
  ModelFeed feed_;
  SiteLog log_;
  Mail mail_;
  Membership membership_;
  RecipeKeeper recipe_;
  Meter meter_;
  Collector collector_;
  Returners returners_{rounds_, model_};
  PassQueue passes_;
  RunView run_;
  Subleases subleases_;
  bool aside_ = false;
  std::optional<Instant> in_touch_at_;  // From the first Advance.
  bool model_due_ = false;  // A version was adopted, which sites must get even if none works.
};

}  // namespace headwater::regional
