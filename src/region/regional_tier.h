// What the global tier asks of its hub's regional tier: decisions of the head, and vectors of each
// stripe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/floats.h"
#include "base/layout.h"
#include "base/time.h"
#include "headwater/types.h"
#include "numeric/codec.h"
#include "numeric/tiles.h"
#include "work/allowance.h"
#include "work/books.h"
#include "work/outage.h"
#include "work/quarantine.h"
#include "work/say.h"
#include "work/swatch.h"

namespace headwater {
namespace data {
class Positions;
}
class Revocations;

// The work in a delta that has been closed. Receipts have named it by `sequence`.
struct ClosedDelta {
  std::uint64_t sequence = 0;  // From 1, with no gaps.
  std::uint64_t base = 0;      // The oldest version that its work was trained from or rebased onto.
  std::uint64_t tokens = 0;
  double seconds = 0;        // The time that its rounds cover.
  double steps = 0;          // Optimizer steps of a typical site in that time.
  double counted_steps = 0;  // The same, less what the region has cut back.
  double made_up_steps = 0;  // Of `steps`, as in work/step_count.h.
  Stride stride;
  Extent allowed;  // By its updates' steps. Zeros if it has none.
  proto::Tally tally;
  // As in proto::DeltaHeader: by the version that updates were trained from, their assumed age.
  std::map<std::uint64_t, std::uint64_t> rebased;
};

// How the stripes are to take a closed delta out of A.
struct SealOrder {
  std::uint64_t sequence = 0;
  Codec codec;
};

// One stripe of it.
struct SealedDelta {
  std::vector<Blob> pieces;  // For each shard.
  // What it took out of A, for the prediction: the work without the pieces' noise.
  std::vector<Blob> changes;
  double squares = 0;        // Of the parameters' work.
  double block_squares = 0;  // Of its largest tile.
  double alignment = 0;      // As in proto::Drift. The global tier fills in these two.
  proto::Patches patches{};
};

// One stripe of the weights that are offered as version 0.
struct FirstWeights {
  std::shared_ptr<const Layout> layout;  // Of the whole model.
  std::shared_ptr<const Floats> weights;
};

// Which sites a region calls for updates. Those that it doesn't call train on, and keep their work.
enum class Intake { kAll, kLeavingSites, kNone };

// When the sites up to this RegionView::newcomer came, no later version was acknowledged anywhere.
// The default holds nobody up, as is right for a hub that has no leader to ask.
struct JoiningPoint {
  std::uint64_t newcomer = UINT64_MAX;
  std::uint64_t version = 0;

  bool operator==(const JoiningPoint&) const = default;
};

// The newest version in the hub's ledger, which the region may have yet to adopt.
struct LedgerProgress {
  std::uint64_t version = 0;
  Progress progress;

  bool operator==(const LedgerProgress&) const = default;
};

// What a region must know of the run. The global tier gives it whole, whenever a part has changed.
struct RunView {
  // The region's books in the ledger: at the start, and again just before Grant.
  std::shared_ptr<const Books> books;
  // As Ledger::constants, from before the first Adopted. If version 0 has none, a new site waits
  // while they lack some of its own, and those are offered.
  std::shared_ptr<const std::vector<TensorSpec>> constants;
  std::uint64_t incarnation = 0;  // The region's newest in the ledger, whoever has it.
  bool has_leader = false;
  // The newest version that the hub has heard of, which the region may be far behind.
  std::uint64_t newest = 0;
  JoiningPoint joining;
  double period_s = 0;         // As in proto::Agenda. Zero until a leader has said it.
  MissedOutage missed_outage;  // The newest.
  Intake intake = Intake::kAll;
  bool frozen = false;  // Every update is refused.
  // As of the ledger's last entry, which comes before that entry's Judged or Grant.
  std::shared_ptr<const data::Positions> positions;
  LedgerProgress progress;                                        // The same holds for this.
  std::shared_ptr<const std::vector<proto::DataRecall>> recalls;  // As in proto::Agenda.
  std::shared_ptr<const Quarantines> quarantines;
  std::shared_ptr<const proto::Recipe> recipe;      // Null while the ledger has none.
  std::shared_ptr<const ForeignWork> foreign_work;  // In the version that was adopted last.
  std::shared_ptr<const Revocations> revocations;   // All that the hub knows of. May be null.

  bool operator==(const RunView&) const = default;
};

// The unjudged deltas, by sequence, with work that came with a credential in RunView::revocations.
struct RevokedWork {
  std::set<std::uint64_t> suspected;
  std::set<std::uint64_t> certain;  // Those of them whose site has shown no renewed one in time.
};

// What the global tier may know of a region, all as of one moment.
struct RegionView {
  // The base of the delta that is accumulating. Empty if no update has been folded into it.
  std::optional<std::uint64_t> open_base;
  double open_steps = 0;   // Its ClosedDelta::counted_steps so far.
  double open_step_s = 1;  // And the time of each.
  bool held = false;       // See Hold.
  bool resuming = false;   // A hold waits for a site's model, which may take long.
  // Whether intake is limited or no site trains, and all that was taken has been folded.
  bool at_rest = false;
  // It is frozen, and has refused updates that no delta would otherwise bring to the books.
  bool owes_refusals = false;
  bool has_sites = false;
  bool all_quarantined = false;
  // The sequence of the newest delta with the last work of a site that waits to leave, or zero. It
  // may be the open one.
  std::uint64_t awaited = 0;
  // The incarnation that sites were promised before Grant, or zero. If a later one was granted,
  // they may have been told that their work is lost, so the region's model must be given up.
  std::uint64_t promised = 0;
  // The last site that came without a model and still waits for one, or zero. The numbers rise.
  std::uint64_t newcomer = 0;
  // It must also be if the region took work before Grant that the ledger shuts out.
  bool misjudged = false;
  // The versions that sites say they have seen, and that the region doesn't know. See Vouch.
  std::vector<Version> unvouched;
  std::vector<TensorSpec> offered_constants;        // See RunView::constants.
  std::shared_ptr<const proto::DataDemand> demand;  // Null if it has no part in any data set.
  std::shared_ptr<const proto::QuarantineList> quarantines;  // As Ward::wishes.
  RevokedWork revoked;
  std::shared_ptr<const proto::Recipe> recipe;  // As RecipeKeeper::change.
};

// At the head. Calls come from the hub's control thread, and none waits for a pass over a vector.
class RegionalTier {
 public:
  enum class Move {
    kOn,
    kAnew,  // It has no model that this version follows, so each stripe must be Reset.
  };

  virtual ~RegionalTier() = default;

  virtual void SetRun(const RunView& run) = 0;
  [[nodiscard]] virtual RegionView view() const = 0;

  // Makes the region ask one site for its weights, unless it has some. Every stripe gets its part
  // of the same site's.
  virtual void WantFirstWeights() = 0;
  // The ledger granted this process its incarnation. Called once. Receipts are held back till then.
  virtual void Grant(std::uint64_t incarnation) = 0;
  // The ledger judged one of this incarnation's deltas, against version `parent`. Comes in order of
  // sequence.
  virtual void Judged(const proto::Judgement& judgement, std::uint64_t parent) = 0;
  // Once the hub has recovered, a site that has seen an unvouched version waits until it is told
  // whether this run's ledger has that version.
  virtual void Vouch(const Version& version, bool ours) = 0;

  // Once the region is held, no stripe is in a pass that the region ordered, all have made the same
  // ones, and no other begins until Release. So a delta is the same updates on every stripe.
  virtual void Hold() = 0;
  virtual void Release() = 0;

  // Requires a hold and Grant. With a `codec`, every stripe must then Seal the delta, and the
  // region may be released at once. Without, they must clear A before it is.
  virtual ClosedDelta Close(std::optional<Codec> codec) = 0;
  // Requires a hold. A model that rests on a version before `void_before` is given up.
  virtual Move MoveOnto(const Layout& layout, const Version& version,
                        std::uint64_t void_before) = 0;
  // Since MoveOnto, every stripe has written R from this acknowledged version. The
  // first call shows that the hub has recovered, and may admit new sites. For that call, and for
  // any other version than the one after the last, the region must have been held since MoveOnto.
  virtual void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                       const Progress& progress) = 0;
};

// At each stripe. Calls come from one worker thread, in order, while folds go on.
class RegionalStripe {
 public:
  // Gets one tile of A, the progress that no delta holds yet, and of R.
  using Change =
      std::function<void(const Tile&, std::span<float> progress, std::span<float> regional)>;

  virtual ~RegionalStripe() = default;

  // Empty until a site has given them, and again after Reset.
  virtual std::optional<FirstWeights> TakeFirstWeights() = 0;
  // Starts on vectors of zeros. `layout` is the whole model's. Only while the region is held.
  virtual void Reset(const std::shared_ptr<const Layout>& layout) = 0;
  // The rest only after a Move.

  // Takes the delta that was closed last out of A.
  virtual SealedDelta Seal(const SealOrder& order) = 0;
  // The pieces of the rest that this delta has left, which no later delta then takes back. They are
  // zeros if a later one has been sealed.
  virtual std::vector<Blob> TakeRest(const SealOrder& order) = 0;
  // The deltas up to this one have their verdicts, which left at least `kept` of each. Later deltas
  // take back no more of their noise than that.
  virtual void Settle(std::uint64_t sequence, double kept) = 0;
  // Calls `change` for these tiles of the stripe's layout, on several threads. It may change R at
  // any time, and A while the region is held.
  virtual void Edit(std::span<const Tile> tiles, const Change& change) = 0;
  // What the global tier multiplies an outer step by in the end, as of the newest version.
  virtual void SetGain(float gain) = 0;
  // Corrects the weight decay in A for the gain that the closed delta will get. Without one, that
  // delta is dropped. The region must have been held since Close.
  virtual void CloseDecay(std::optional<float> gain) = 0;
};

}  // namespace headwater
