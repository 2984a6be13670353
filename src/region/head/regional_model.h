// The regional model: which version it rests on, and the passes that change it. A pure state
// machine, which sees only sizes and ids.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "config/config.h"
#include "proto/region_link.pb.h"
#include "region/head/open_delta.h"
#include "region/regional_tier.h"

namespace headwater::regional {

// A new P.
struct Publication {
  std::shared_ptr<const Layout> layout;
  RegionalLabel label;
  bool difference = false;       // If not, sites must fetch it whole.
  bool thin = false;             // As in proto::Model.
  std::optional<Digest> digest;  // Of P, if a site's own weights may be it.
  std::vector<UpdateOutcome> outcomes;
};

// What the stripes answered to a pass, together.
struct PassResult {
  double parameter_squares = 0;
  std::vector<Digest> shards;
};

// Each call that returns a pass must be followed by Finish, once every stripe has made that pass,
// before any other change.
class RegionalModel {
 public:
  // `seated` says whether a site is in the rounds.
  RegionalModel(const ClusterConfig& config, std::uint64_t hub_nonce, Weigher::Expected seated);

  void SetQuarantine(OpenDelta::Quarantine reason) { delta_.SetQuarantine(std::move(reason)); }

  // Keeps a site's weights for the global tier, unless a version was adopted by now.
  proto::RegionPass KeepFirstWeights(const SiteUpdate& weights);
  // Takes a site's P as R, unless a version was adopted or the site's is no newer.
  proto::RegionPass Resume(const SiteUpdate& weights, const RegionalLabel& label);
  // Makes the first P. It is the next pass whenever must_start().
  proto::RegionPass Start();
  // These three require a model. Gathered updates enter it with the next Fold.
  proto::RegionPass Gather(std::span<const SiteUpdate> updates, Instant now);
  proto::RegionPass Fold(std::span<const SiteUpdate> updates, double seconds, Instant now,
                         bool thin = false);
  [[nodiscard]] proto::RegionPass Copy() const;
  // Returns the P that the pass made, if any.
  std::optional<Publication> Finish(const proto::RegionPass& pass, const PassResult& result);

  // As in RegionalTier.
  void Grant(std::uint64_t incarnation) { delta_.Grant(incarnation); }
  [[nodiscard]] bool misjudged() const { return delta_.misjudged(); }
  void SetNewest(std::uint64_t version) { delta_.SetNewest(version); }
  void Void(std::uint64_t before) { void_ = void_ || version_.number < before; }
  void SetMissedOutage(const MissedOutage& outage) { delta_.SetMissedOutage(outage); }
  [[nodiscard]] RegionalTier::Move MoveOnto(const Layout& layout, const Version& version) const;
  void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
               const Progress& progress);
  [[nodiscard]] std::optional<std::uint64_t> open_base() const { return delta_.base(); }
  // It is of another run, so what it did before the first adoption enters no books.
  void Disown(const Launch& launch) { strangers_.insert(launch); }
  ClosedDelta Close();
  void Judged(std::uint64_t newest) { delta_.Judged(newest); }

  // For an update that is never uploaded. It may come during a pass.
  UpdateOutcome Refuse(const SiteUpdate& update, std::string reason) {
    return delta_.Refuse(update, std::move(reason));
  }

  // As in OpenDelta. It may come during a pass.
  [[nodiscard]] bool AwaitsPeers(const SiteUpdate& update, std::span<const SiteUpdate> all,
                                 Duration round) const {
    return delta_.AwaitsPeers(update, all, round);
  }

  [[nodiscard]] bool has_only_refusals() const { return delta_.has_only_refusals(); }
  [[nodiscard]] double open_steps() const { return delta_.counted_steps(); }
  [[nodiscard]] double open_step_s() const { return delta_.step_s(); }
  [[nodiscard]] std::uint64_t spare_versions() const {
    return delta_.spare_versions(version_.number);
  }
  // How far the newest P is behind R.
  [[nodiscard]] std::uint64_t versions_unpublished() const {
    return version_.number - label_.version.number;
  }
  [[nodiscard]] bool adopted() const { return adopted_; }
  [[nodiscard]] bool must_start() const { return must_start_; }

 private:
  // Lists `updates` in `pass`, with their weights before the round's scale.
  void Enter(std::span<const SiteUpdate> updates, Instant now, proto::RegionPass& pass);
  void Reset(const std::shared_ptr<const Layout>& layout);
  // R was just rewritten from this version.
  void Hold(const Version& version, const Progress& progress);
  // Labels the P that a pass of this kind will make.
  proto::RegionPass Publish(proto::RegionPass::Kind kind);

  std::shared_ptr<const Layout> layout_;  // Null until there is a model.
  bool must_start_ = false;
  bool must_measure_ = false;
  std::optional<Publication> coming_;
  bool adopted_ = false;
  bool void_ = false;
  Version version_;  // Of R.
  Progress progress_;
  RegionalLabel label_;  // Of P.
  OpenDelta delta_;
  std::set<Launch> strangers_;
  std::vector<float> decay_;  // Of the round so far, as in RegionPass but before its scale.
};

}  // namespace headwater::regional
