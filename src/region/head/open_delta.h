// The delta that a region is accumulating: which updates enter it, with what weight, and whose
// tokens it holds. A pure state machine.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "config/config.h"
#include "data/trained.h"
#include "region/head/screen.h"
#include "region/regional_tier.h"
#include "work/lateness.h"
#include "work/step_count.h"
#include "work/tally.h"
#include "work/weigher.h"

namespace headwater::regional {

// `version` is always the one that the region holds.
class OpenDelta {
 public:
  struct Weighted {
    float weight = 0;    // Before the round's scale.
    bool plain = false;  // It is not whitened, as that would undo a cutback.
  };
  struct Round {
    double scale = 0;
    std::vector<UpdateOutcome> outcomes;
  };
  // Why all of a site's updates are refused. Empty if they aren't.
  using Quarantine = std::function<std::string(const std::string& site)>;

  OpenDelta(const ClusterConfig& config, Weigher::Expected seated);

  // Drops all work so far. Later updates must be of this layout.
  void Reset(const std::shared_ptr<const Layout>& layout);
  // Work from before it is refused.
  void SetRestore(const Restore& restore) { restore_ = restore; }
  // So is work that was promised to an earlier incarnation.
  void Grant(std::uint64_t incarnation);
  // The run's, as far as the hub knows.
  void SetNewest(std::uint64_t version) { newest_ = version; }
  void SetWeights(double size) { weights_ = size; }
  void SetMissedOutage(const MissedOutage& outage) { missed_ = outage; }
  void SetQuarantine(Quarantine reason) { quarantine_ = std::move(reason); }

  // Adds updates to the open round. Those without a weight are refused.
  std::vector<std::optional<Weighted>> Enter(std::span<const SiteUpdate> updates,
                                             std::uint64_t version, Instant now);
  // Whether it ends an outage before its peers' do. `all` have come with it, and `round` is the
  // time that a round takes.
  [[nodiscard]] bool AwaitsPeers(const SiteUpdate& update, std::span<const SiteUpdate> all,
                                 Duration round) const;
  // Takes the open round into the delta.
  Round EndRound(std::uint64_t version, double seconds, Instant now);
  UpdateOutcome Refuse(const SiteUpdate& update, std::string reason);

  // Takes a site out of the books of a delta that will be refused.
  void Forget(const Launch& launch);
  // Without a base, the delta holds no update.
  ClosedDelta Close(std::uint64_t version);
  // The oldest closed delta has its verdict, and the run is at this version with that.
  void Judged(std::uint64_t newest);

  [[nodiscard]] bool round_has_work() const;
  [[nodiscard]] bool has_only_refusals() const { return !open_ && !tally_.empty(); }
  // Whether it took work before Grant that the whole ledger would have had it refuse.
  [[nodiscard]] bool misjudged() const { return misjudged_; }
  // How many versions may come while a site keeps its work, if that is to count in full. Any work
  // may see one.
  [[nodiscard]] std::uint64_t spare_versions(std::uint64_t version) const {
    const std::uint64_t lag = AgeOf(version, std::max({version + 1, newest_, after_unjudged_}));
    return std::max(max_staleness_, lag + 2) - lag - 1;
  }
  // Empty until it holds an update.
  [[nodiscard]] std::optional<std::uint64_t> base() const;
  [[nodiscard]] double counted_steps() const { return open_ ? open_->counted_steps : 0; }
  [[nodiscard]] double step_s() const { return open_ ? open_->stride.step_s : 1; }

 private:
  // An update of the open round.
  struct Entry {
    SiteUpdate update;
    std::string refusal;
    Weight weight;
    double discount = 1;
    std::optional<std::uint64_t> age;  // That the discount is for.

    [[nodiscard]] float factor() const;
  };

  // Sites that come back with long updates.
  struct Return {
    Instant began;
    double share = 0;  // That they have had.
  };

  [[nodiscard]] bool FollowsRefused(const SiteUpdate& update) const;
  [[nodiscard]] bool IsLong(const SiteUpdate& update) const;
  [[nodiscard]] bool Rejoins(const SiteUpdate& update, Instant now) const;
  [[nodiscard]] std::string Screen(const SiteUpdate& update) const;
  void Age(Entry& entry, std::uint64_t version) const;
  void MindOutage(Entry& entry, Instant now) const;
  ClosedDelta& Open(std::uint64_t version);
  UpdateOutcome Take(const Entry& entry, double scale, std::uint64_t version);
  void NoteDiscount(const SiteUpdate& update, double for_age);

  std::uint64_t max_staleness_;
  bool whitens_;
  double long_steps_;
  Weigher::Expected seated_;
  Quarantine quarantine_ = [](const std::string& /*site*/) { return std::string(); };
  std::shared_ptr<const Layout> layout_;
  double whitened_fraction_ = 0;  // Of the parameters.
  double weights_ = 0;            // Their root mean square.
  Restore restore_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t newest_ = 0;
  Weigher weigher_;
  std::set<std::string> unvetted_;  // The sites whose work it took before Grant.
  bool misjudged_ = false;
  StepCount step_count_;
  std::vector<Entry> round_;
  // The session and last_reset of each site whose last update was refused.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> refused_;
  std::set<std::string> last_was_long_;  // Sites.
  std::optional<Return> return_;         // The last.
  MissedOutage missed_;

  std::uint64_t sequence_ = 1;
  std::optional<ClosedDelta> open_;
  std::uint64_t began_at_ = 0;  // The region's version when the open delta took its first update.
  double unclaimed_s_ = 0;      // The time of rounds that had no update, while sites were working.
  TallyWriter tally_;
  data::Trained trained_;
  Unit unit_ = Unit::kUnknown;            // Of the open delta's tokens.
  std::uint32_t fp32_tensors_ = 0;        // As in its tally.
  std::map<std::string, Vitals> vitals_;  // Of its sites.
  LossCadence cadence_;
  std::uint64_t unjudged_ = 0;  // Closed deltas.
  // The run is at least at this version once they are applied, since each needs one of its own.
  std::uint64_t after_unjudged_ = 0;
};

}  // namespace headwater::regional
