// The site library: joins a training loop to its region's hub.
//
//   auto site = headwater::Site::Join({.hub = hub, .tensors = tensors});
//   while (training) {
//     (*site)->BeforeUpdate();
//     ...forward, backward, optimizer...
//     if (auto status = (*site)->ReportDecay(shares); !status.ok()) return Fail(status.error());
//     if (auto status = (*site)->Step(tokens); !status.ok()) return Fail(status.error());
//   }
//   if (auto status = (*site)->Leave(); !status.ok()) return Fail(status.error());
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "headwater/data.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "headwater/unit.h"

namespace headwater {

// Consecutive indexes of one dimension.
struct Indexes {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// The part of one tensor that this process holds: `count` values of its piece, flattened, from
// `first` on. That may be none, as in another pipeline stage. The memory must outlive the Site.
struct Tensor {
  TensorSpec spec;       // Of the whole tensor.
  void* data = nullptr;  // `count` values of spec.dtype.
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  // For each dimension, the indexes that the piece has, ascending. Empty if it is the whole tensor.
  // {{{0, 4096}}, {{512, 512}}} is 4096 rows of the second 512 columns.
  std::vector<std::vector<Indexes>> piece;
};

// By name, a few numbers that stand for each tensor which sites keep to themselves, such as a
// frozen one.
using Fingerprints = std::map<std::string, std::vector<double>>;

// What an export needs to know of such a tensor.
struct ConstantFacts {
  std::vector<std::string> aliases;  // The other names of a tied one.
  bool saved = true;                 // Whether a saved model has it.
};

// The hub's word on updates `first_update` to `last_update` of this Site, which count from 1. It
// only names their delta. Whether a version holds that is their Fate.
struct Receipt {
  std::uint64_t first_update = 0;
  std::uint64_t last_update = 0;
  std::optional<DeltaId> delta;  // The delta that carries them whole. Empty if they were refused.
  std::string refusal;           // Why.
  float share = 0;          // What the delta holds them multiplied by. Zero if they were several.
  Cutback cutback;          // It is part of the share.
  std::uint64_t round = 0;  // Of the first regional model that holds them. Zero like the share.
};

// What became of some updates in the end. Each update gets one, also if its hub restarts, and it is
// the same for all ranks. A rank that had no part in a refused update gets one of no updates, whose
// `last_update` is below its `first_update`.
struct Fate {
  std::uint64_t first_update = 0;
  std::uint64_t last_update = 0;
  Verdict verdict = Verdict::kPending;  // Never pending.
  std::optional<DeltaId> delta;
  std::string refusal;  // Why no version holds them. Empty if they were applied.
  Cutback cutback;      // Of their whole delta, on top of the receipt's.
};

// What a Site tells its owner. Each is optional, may run on any thread, and must return quickly.
struct SiteEvents {
  // An update left, holding the work of this Site's steps `first_step` to `last_step`, from 1.
  std::function<void(std::uint64_t update, std::uint64_t first_step, std::uint64_t last_step,
                     std::uint64_t tokens)>
      on_update;
  std::function<void(const Receipt&)> on_receipt;
  std::function<void(const Fate&)> on_fate;
  // A regional model arrived. `members` names the sites that were in its round.
  std::function<void(const Version&, std::uint64_t hub_nonce, std::uint64_t round,
                     const std::vector<std::string>& members)>
      on_model;
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> on_transfer;
  std::function<void(bool warning, const std::string& line)> on_log;
  // Asked about ten times a second while Join or Leave waits. True ends the wait with kCancelled.
  std::function<bool()> interrupted;
};

// What the memory of SiteOptions::tensors is to the loop.
enum class TensorMemory : std::uint8_t {
  kUnstated,  // This will do for a loop that gives Step no plan.
  kWeights,   // It has the loop's weights at every Step.
  // It mirrors a device's weights, and is refreshed only before a Step that has no tokens, or a
  // plan that isn't empty. Every write is then work, even a load.
  kMirror,
};

struct SiteOptions {
  HubAddress hub;
  // Unique in the region, and the same for all ranks of a site. If empty, it is the name in the
  // credential, and no other will do.
  std::string name;
  std::vector<Tensor> tensors;
  // The run keeps those of its first site, for every site to compare with its own.
  Fingerprints constants;
  std::map<std::string, ConstantFacts> constant_facts;  // For those that need any.
  // A site of several processes. Together, the ranks hold every value exactly once.
  std::uint32_t rank = 0;
  std::uint32_t ranks = 1;
  // The same for all ranks of one launch of the job, and larger for a later one, like the time at
  // which its first rank started. The hub then never takes ranks of two launches for one site.
  std::uint64_t launch = 0;
  // The newest version that this site saw before a restart. It will take no older one.
  std::optional<Version> newest_seen;
  // Progress::lineage at that time. A run from the backup of an unrelated run then refuses the
  // site.
  std::uint64_t lineage = 0;
  // True promises that the loop calls BeforeUpdate() before it writes to the weights. The library
  // then reads them during the forward and backward passes, off the training thread, and needs no
  // copy of them unless the site has several ranks. Every write is then work, even a load.
  bool overlap = false;
  TensorMemory memory = TensorMemory::kUnstated;
  SiteEvents events;
  // The most that one step changes the parameters, as a root mean square over the whole model. Hubs
  // refuse an update that is larger than its steps allow. Zero stands for $HEADWATER_LARGEST_STEP,
  // or else the run's. Join fails if there is neither. docs/recipe.md shows how to find it.
  double largest_step = 0;
};

// What a Step does. The ranks of a site must do the same at each step: each asks for its own Plan,
// and all pass to Step the AND of the flags and the maximum of the number.
struct StepPlan {
  bool merge = false;  // Add the regional models that have arrived to the weights.
  bool seal = false;   // Read the weights, and send an update.
  // Not zero: the hub refused an update, or another rank has restarted, so overwrite the weights
  // and the buffers with the regional model. The number only tells one such time from the next.
  std::uint64_t refused_update = 0;
};

class Site {
 public:
  // Waits for the hub, then overwrites the weights with the region's current model. The first site
  // of a run gives its weights as version 0 instead. Fails if the hub refuses this site.
  static Result<std::unique_ptr<Site>> Join(SiteOptions options);

  // Without a Leave, it ends the site at once: unsent work is dropped, and nothing is confirmed.
  virtual ~Site() = default;

  // Call after each optimizer step, with the tokens that the whole site trained on. It may change
  // the weights. It never waits for the network, and fails only if the hub refuses this site for
  // good, or if the loop has left out or misused BeforeUpdate or ReportDecay. Step(0) needs
  // neither.
  Status Step(std::uint64_t tokens) { return PlanAndStep(tokens); }

  // The two halves of Step, for a site of several ranks or with its weights on a device. They need
  // SiteOptions::memory. With an empty plan, Step doesn't write to the weights. Carry out an agreed
  // plan before asking for the next.
  [[nodiscard]] virtual StepPlan Plan() = 0;
  virtual Status Step(std::uint64_t tokens, const StepPlan& plan) = 0;

  // Call before Step if the optimizer step had decoupled weight decay, as AdamW's has. `shares`
  // has, for each of SiteOptions::tensors, the share of its values that the decay took. In AdamW
  // that is the learning rate times the weight decay. Hubs then keep the decay from being amplified
  // with the rest of the step. A loop without such decay calls ReportDecay({}) once.
  virtual Status ReportDecay(std::span<const float> shares, Rounding rounding) = 0;
  Status ReportDecay(std::span<const float> shares) {
    return ReportDecay(shares, Rounding::kNearest);
  }

  // For an optimizer that divides the gradient by its size, as Adam does: the share of that size
  // that is noise, which is nearly 1 in pretraining. It holds until the next call, and starts at 0,
  // which is right for SGD. Hubs need it to give sites with unequal batches their fair say.
  virtual Status ReportNoise(float share) = 0;

  // What the `tokens` of Step count from now on. The first work in a version sets the run's unit,
  // and Step fails for a site that counts in another. It starts as Unit::kTokens.
  virtual void SetUnit(Unit unit) = 0;

  // Optional. A batch's mean training loss, for `headwater status` and the alert on a spike. Hubs
  // average the ranks that report one, and a loss that isn't finite is left out.
  virtual void ReportLoss(double loss) = 0;
  // Optional. A hash of a step's batch, by which `headwater status` finds sites with the same data.
  virtual void ReportBatch(std::uint64_t hash) = 0;

  // Begins a step. A load before the first step is undone with a warning, buffers included. Step
  // fails if the parameters have changed since the last Step, or between two of these calls. With
  // `overlap` or a mirror, nothing is compared or undone. With `overlap`, the call belongs right
  // before each optimizer step.
  virtual void BeforeUpdate() = 0;

  // Hands in the last work, leaves the region, and waits for the verdict. It succeeds only if an
  // acknowledged version holds the last step. It fails with kRefused if that step was refused or
  // dropped, and with kUnavailable if it was lost with its hub or has no verdict `within` that
  // time. Zero stands for a minute and ten of the run's periods between versions. It doesn't change
  // the weights, and a later call gives the same answer. If another rank is still busy after its
  // last Step, the library hands in that one's part. With a stale mirror it fails with kInvalid,
  // and the site stays joined: refresh the mirror, and call Step(0, {}) first.
  virtual Status Leave(std::chrono::milliseconds within) = 0;
  Status Leave() { return Leave({}); }

  // SiteOptions::constants of the run's first site. If that had none, each of this site's names has
  // those of the first site that had it. Unsaved ones that this site lacks are left out.
  [[nodiscard]] virtual Fingerprints constants() const = 0;

  // The newest version seen. It never goes back. These five may be called from any thread.
  [[nodiscard]] virtual Version version() const = 0;
  // At that version. After Leave, it is newest_progress().
  [[nodiscard]] virtual Progress progress() const = 0;
  // It has all work whose fate the site has heard, so it may be that of a later version.
  [[nodiscard]] virtual Progress newest_progress() const { return progress(); }
  // Whether the run has only its first weights, as far as this site has been told.
  [[nodiscard]] virtual bool run_is_new() const = 0;
  // The share of the time since Join that the training thread spent outside this library.
  [[nodiscard]] virtual double busy_share() const = 0;

 private:
  virtual Status PlanAndStep(std::uint64_t tokens) { return Step(tokens, Plan()); }

 public:
  // Like BeforeUpdate, but a step that is under way is given up, and its changes to the parameters
  // are undone, as for a line search's next try. Buffers keep what that step wrote. It fails with
  // `overlap` or a mirror.
  virtual Status BeginAgain() = 0;

  // Asks the run for samples of these sets, and waits for the first. If no site has opened one of
  // them before, that takes a majority of the voters.
  virtual Result<Sampler*> OpenData(const DataOptions& options) = 0;
};

}  // namespace headwater
