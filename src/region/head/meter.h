// Decides how many of the tokens and steps that a site claims are counted. Shares, the run's
// progress and the books all follow from its figures. A pure state machine. journal/miscounts.md
// has the reasons.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "region/site_service.h"
#include "region/update.h"
#include "work/books.h"

namespace headwater::regional {

class Meter {
 public:
  // `seated` says whether a site is in the rounds.
  explicit Meter(std::function<bool(const std::string&)> seated) : seated_(std::move(seated)) {}

  void SetCaps(SiteCaps caps) { caps_ = std::move(caps); }
  void SetRecipe(const proto::Recipe& recipe);
  // What the median site of each other region claims.
  void SetOtherRegions(std::vector<Throughput> regions) { other_regions_ = std::move(regions); }
  // The ledger knows the sites' past better than a hub that has just started.
  void Recall(const Books& books);

  // Lowers the update's counts if it must, and notes in it what was claimed.
  void Count(SiteUpdate& update, Instant now);
  // Adds to each site's status what is wrong with its counts.
  void Describe(std::vector<SiteStatus>& sites) const;

 private:
  struct Allowance {
    double known_s = 0;    // All the time that it covers.
    double unused_s = 0;   // That which no tokens have counted for yet.
    double longest_s = 0;  // Of a recent update.
  };
  struct Site {
    std::deque<Precedent> precedents;  // Of recent updates, oldest first.
    std::uint64_t session = 0;
    bool has_counted_as_before = false;  // In that session.
    Instant delivered_at;
    Throughput claimed;                  // These two are of its last update.
    std::optional<double> counted_s;     // The tokens a second, if they were lowered.
    bool exceeds_samples = false;        // Its last update claimed more than its samples hold.
    std::size_t distrusted_for = 0;      // Updates.
    std::size_t excused_for = 0;         // Updates in a row.
    std::optional<Allowance> allowance;  // Under a cap.
  };

  // The median of those who count in `unit`. Zeros if there is none.
  [[nodiscard]] Throughput Peers(Unit unit, const Site* except) const;
  // Returns whether the update is an absurd jump that only its slow steps excuse.
  bool HoldBack(Site& site, SiteUpdate& update, double seconds) const;
  // `waited_s` is the time since the site's last update, by the hub's clock.
  void Cap(Site& site, SiteUpdate& update, double seconds, double waited_s, double tokens_s) const;

  SiteCaps caps_;
  std::uint64_t step_tokens_ = 0;  // These two are as in proto::Recipe.
  std::uint64_t sample_tokens_ = 0;
  std::function<bool(const std::string&)> seated_;
  std::vector<Throughput> other_regions_;
  std::map<std::string, Site> sites_;
};

}  // namespace headwater::regional
