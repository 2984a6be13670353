// Which sites may have the region's model, and whose model a hub that has none starts from. A pure
// state machine.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "region/head/roster.h"
#include "work/tally.h"

namespace headwater::regional {

class Admission {
 public:
  struct Decision {
    // kOffer is a wait for the ledger to take the site's fingerprints, or another's.
    enum class Kind { kAdmit, kWait, kOffer, kRefuse };
    Kind kind = Kind::kAdmit;
    std::string reason;
  };
  struct Request {
    SiteId site = 0;
    std::optional<RegionalLabel> label;  // Of the model to resume from. Empty for first weights.
  };

  // A restarted hub listens for this long after the first site is back, for one with a newer model.
  explicit Admission(Duration resume_window) : resume_window_(resume_window) {}

  // Sites can get this model now.
  void Published(std::shared_ptr<const Layout> layout, const Version& version);
  // The region is about to take its first version from the hub. Earlier ones came from sites.
  void ForgetResumed(std::shared_ptr<const Layout> run_layout);
  void Recovered() { recovered_ = true; }
  void WantFirstWeights(bool wanted) { first_weights_wanted_ = wanted; }

  // As in RegionalTier. Call NoteClaim for a site before Decide.
  void NoteClaim(const SiteEntry& site);
  [[nodiscard]] std::vector<Version> unvouched() const;
  // Returns the sites that turn out to be of another run.
  std::set<Launch> Vouch(const Version& version, bool ours);
  void SetConstants(const std::vector<TensorSpec>& constants);

  [[nodiscard]] Decision Decide(const SiteEntry& site) const;
  // Fails for a site that has seen a version which this run never had.
  [[nodiscard]] Status CheckRun(const SiteEntry& site) const;

  // The site to ask for its weights now, if any.
  std::optional<Request> ChooseDonor(const Roster& roster, Instant now);

  // Of the region's model, which may have come from a site, even from one of another run.
  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }
  [[nodiscard]] std::uint64_t version() const { return version_; }
  // As the ledger has it. Null until the hub has given a version. No other is a ground for refusal.
  [[nodiscard]] const std::shared_ptr<const Layout>& run_layout() const { return run_layout_; }
  // Whether the region has a model, with these tensors.
  [[nodiscard]] bool Fits(const Applicant& rank) const;
  // Whether a new rank has fingerprints, and version 0 has none.
  [[nodiscard]] bool KeepsLayout(const Applicant& rank) const;
  // What it is to compare its own with. Requires layout().
  [[nodiscard]] std::vector<TensorSpec> ConstantsFor(const Applicant& rank) const;
  // Those of its own that the ledger must take before it trains.
  [[nodiscard]] std::vector<TensorSpec> Unrecorded(const Applicant& rank) const;

 private:
  [[nodiscard]] Decision DecideOffer(const Applicant& rank) const;
  // Whether the region has another version of that number.
  [[nodiscard]] bool Contradicts(const Version& seen) const;

  Duration resume_window_;
  std::optional<Instant> first_return_;
  bool first_weights_wanted_ = false;
  bool recovered_ = false;
  std::shared_ptr<const Layout> layout_;  // Null until there is a model.
  std::shared_ptr<const Layout> run_layout_;
  std::optional<std::map<std::string, TensorSpec>> constants_;  // The ledger's, by name.
  std::uint64_t version_ = 0;
  std::map<std::uint64_t, Digest> recent_digests_;
  using Claim = std::pair<std::uint64_t, Digest>;
  std::map<Claim, std::set<Launch>> unvouched_;
  std::map<Claim, bool> vouched_;  // Whether each is ours.
};

// Fails unless all ranks have the same model and hold each of its values exactly once.
Status CheckRanks(const SiteEntry& site);

}  // namespace headwater::regional
