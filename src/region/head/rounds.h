// When sites are called, when they may upload and when a round closes. A pure state machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "region/head/round_plan.h"
#include "region/regional_tier.h"
#include "region/update.h"

namespace headwater::regional {

// How many updates a stripe of this many values stages at once.
std::uint64_t CreditFor(std::uint64_t values, double bytes_per_value);

// A round has a deadline, about `round_steps` typical steps after the last one's. Each site is
// called one of its own steps ahead of it, so that slow and fast sites all seal just in time. The
// round closes by the clock, soon after uploads from the deadline are due, or sooner if nothing
// more can come. A late update joins the next round.
//
// A site goes through Call, Offered, credit and Delivered. It may then be called for the next round
// before this one has closed or is folded. A round takes one update of each site, and a site's
// updates are handed on in order. Call Advance after any other change, and at next_wake.
class Rounds {
 public:
  struct Closing {
    std::vector<SiteId> deliveries;
    double seconds = 0;  // Since the last close, while the region had sites.
  };
  struct Effects {
    std::vector<SiteId> calls;
    std::vector<SiteId> credits;
    // To be summed ahead of the close, which frees their credit. Answer with Gathered.
    std::vector<SiteId> gather;
    std::optional<Closing> close;  // Answer with Folded.
  };

  // If `quick`, a round has one step while the plan says so.
  explicit Rounds(std::uint32_t round_steps, bool quick = false)
      : round_steps_(round_steps), may_be_quick_(quick) {}

  // At most this many updates are on their way in or staged.
  void SetCredit(std::size_t updates) { credit_ = updates; }

  // Sites that were called before intake was limited have a few steps' time to answer.
  void SetIntake(Intake intake, Instant now);
  [[nodiscard]] bool at_rest(Instant now) const;

  void Enter(SiteId site, Instant now);
  // An update that it has delivered stays in the round.
  void Exit(SiteId site) { seats_.erase(site); }
  void Pace(SiteId site, Duration step);
  // From now on the site is called as soon as it can be.
  void Hurry(SiteId site);
  // Such a site is called as any other, but neither its peers nor a closing version wait for it.
  void SetQuarantined(SiteId site, bool quarantined) { seats_.at(site).quarantined = quarantined; }
  // Whether its last update was refused. If that lasts, no closing version waits for it either.
  void SetRefused(SiteId site, bool refused, Instant now);
  // The site's next call waits for so many of its steps, or of versions if those come sooner. That
  // is unless it is leaving.
  void Defer(SiteId site, double steps, std::uint64_t versions);
  void OnVersion();

  // A called site answers with one of these two.
  void Offered(SiteId site, Instant now);
  void Passed(SiteId site);
  void Delivered(SiteId site, Instant now);

  // Keeps an update that was just handed on, or is held already, out of this round. Its site's next
  // waits behind it. False if it may wait no longer. Release then puts it in with those handed on.
  bool Hold(SiteId site);
  void Release(SiteId site);

  void Gathered() { in_work_ = 0; }
  void Folded(Instant now);

  // Makes the open round close in time even if nothing is delivered, so that a model is published.
  void WantModel() { model_wanted_ = true; }

  // Versions are passing the open round by, and its work grows old. It closes now, and the sites
  // are called for whatever steps they have. That is no help if transfers are what takes the time.
  void CutShort();

  [[nodiscard]] RoundPlan& plan() { return plan_; }

  Effects Advance(Instant now);
  [[nodiscard]] std::optional<Instant> next_wake(Instant now) const;

  [[nodiscard]] bool seated(SiteId site) const { return seats_.contains(site); }
  [[nodiscard]] bool slow(SiteId site) const;
  // It was called long ago, and has finished no step since.
  [[nodiscard]] bool hung(SiteId site) const;
  // Positive, also before any site has said how long its steps take.
  [[nodiscard]] Duration typical_step() const;
  [[nodiscard]] Duration length() const;  // Of a round.
  // From one deadline to the next, which is longer if uploads are.
  [[nodiscard]] Duration period() const { return std::max(length(), upload_); }

 private:
  enum class Stage { kIdle, kCalled, kQueued, kUploading };
  struct Seat {
    Stage stage = Stage::kIdle;
    std::optional<Duration> step;
    bool hurried = false;
    bool quarantined = false;
    std::uint64_t called_for = 0;     // The round of its last call.
    std::uint64_t delivered_for = 0;  // And that of its last update.
    Instant offered_at;
    std::optional<Duration> upload;  // From its last offer until that update was in.
    Instant hung_at;                 // Unless it answers its last call.
    std::optional<Instant> refused_since;
    Instant deferred_until;
    std::uint64_t deferred_versions = 0;
  };
  struct Staged {
    SiteId site;
    std::uint64_t round = 0;  // The first that may take it.
  };

  [[nodiscard]] bool may_call(const Seat& seat) const;
  [[nodiscard]] bool is_deferred(const Seat& seat) const;
  [[nodiscard]] bool may_upload(const Seat& seat, Instant now) const;
  [[nodiscard]] std::uint64_t next_round_of(const Seat& seat) const;
  // Whether every step is an update, and their transfers fill much of the time.
  [[nodiscard]] bool gapless() const { return plan_.thin() && length() <= typical_step_; }
  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] Instant closing_time() const;
  [[nodiscard]] std::optional<Instant> call_time(SiteId site, const Seat& seat) const;
  [[nodiscard]] bool may_yet_deliver(SiteId site, const Seat& seat) const;
  [[nodiscard]] bool ready_to_close(Instant now) const;
  void UpdateTypicalStep();
  [[nodiscard]] bool all_keep_up() const;
  std::vector<SiteId> HandOn();
  void GrantCredit(Effects& effects, Instant now);
  Closing Close(Instant now);

  std::uint32_t round_steps_;
  bool may_be_quick_;
  RoundPlan plan_;
  std::size_t credit_ = 1;
  std::map<SiteId, Seat> seats_;
  std::deque<SiteId> queue_;              // For credit. May name sites that have gone.
  std::vector<Staged> staged_;            // Delivered, and not yet handed on.
  std::size_t in_work_ = 0;               // Handed on, and still in memory.
  std::map<SiteId, std::uint64_t> held_;  // Since which round.
  bool has_work_ = false;                 // Something was delivered in the open round.
  bool folding_ = false;
  bool folding_work_ = false;
  Intake intake_ = Intake::kAll;
  Instant last_credit_by_;  // While intake is limited.
  bool model_wanted_ = false;
  bool cut_short_ = false;
  bool paced_ = false;  // Since typical_step_ was worked out.

  std::uint64_t round_ = 1;
  Instant advanced_at_;
  Instant last_deadline_;
  Instant last_close_;
  Duration typical_step_{};
  Duration upload_{};              // In which most sites deliver what they have offered.
  std::vector<Duration> uploads_;  // Of the open round.
};

}  // namespace headwater::regional
