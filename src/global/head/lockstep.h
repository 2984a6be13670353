// Moves a hub's stripes from version to version together, so that they make one model. A pure state
// machine.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/layout.h"
#include "ledger/attestation.h"
#include "proto/stripe.pb.h"

namespace headwater {

class Lockstep {
 public:
  static constexpr std::uint64_t kDigestsKept = 16;

  // `shown` is a version that an earlier process of this hub knew to be right.
  explicit Lockstep(std::uint32_t stripes, std::optional<Version> shown = std::nullopt)
      : stripes_(stripes), shown_(shown) {}

  // Returns whether `applied` has moved.
  bool Take(StripeId stripe, const proto::StripeReport& report);
  // Lets the stripes go on, if they can.
  void Advance();
  // Gives what a majority computed for a version, if that is known.
  using Truth = std::function<std::optional<Attestation>(VersionNumber version)>;
  void Compare(const Truth& truth);
  // If a version was wrong here, it is returned, and the stripes rebuild the model.
  std::optional<Version> RebuildIfWrong();
  // For a hub that can't ask a majority. A kept model may be past all versions whose digests the
  // hub knows. The stripes then rebuild it from their disks, which leads through those versions.
  void RebuildIfKeptInDoubt();
  void Describe(proto::Course& course) const;

  // The last version that all stripes held at once.
  [[nodiscard]] const std::optional<Version>& applied() const { return applied_; }
  // Whether they still hold it. They stay on it until the next Advance or RebuildIfWrong.
  [[nodiscard]] bool level() const { return applied_ && applied_->number == target_; }
  // Whether they are level, and some stripe has nothing to go on with.
  [[nodiscard]] bool at_end() const;
  // Whether `applied` is known to be right. The ledger has the digest of every step but of no
  // checkpoint, so a model that was loaded from one is in doubt until it matches a majority's, or
  // `shown`.
  [[nodiscard]] bool sound() const;
  // Whether a version has differed from a majority's, until RebuildIfWrong.
  [[nodiscard]] bool wrong() const { return wrong_.has_value(); }
  // What the stripes computed for a recent version.
  [[nodiscard]] std::optional<Attestation> Computed(VersionNumber version) const;
  // The recent versions from `first` on that a match has shown to be right.
  [[nodiscard]] std::vector<Attestation> Matched(std::uint64_t first) const;

 private:
  struct Position {
    std::optional<VersionNumber> version;
    std::vector<Digest> shard_digests;
    std::vector<Digest> momentum_digests;
    std::optional<VersionNumber> next_move;
    VersionNumber loaded = 0;
    bool kept = false;
  };

  void Rebuild(VersionNumber trusted_through);

  std::vector<Position> stripes_;
  std::optional<Version> shown_;
  std::optional<VersionNumber> reproduced_;  // `shown_`, once the stripes have given its digest.
  std::optional<VersionNumber> target_;
  std::optional<Version> applied_;

  std::map<std::uint64_t, Attestation> recent_digests_;
  VersionNumber loaded_ = 0;  // The newest checkpoint that any stripe of `applied` was built from.
  std::optional<VersionNumber> matched_;
  // The first version whose momentum has matched. A step can erase an error in the momentum, so
  // this says nothing of the earlier ones.
  std::optional<VersionNumber> momentum_matched_;
  std::optional<Version> wrong_;
  std::optional<VersionNumber> last_wrong_;  // Until a version as new has matched.
  std::uint64_t rebuilds_ = 0;
  VersionNumber rebuild_from_ = 0;
};

}  // namespace headwater
