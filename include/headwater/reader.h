// Reads acknowledged versions and the ledger from a hub, without training.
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

#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

// The verdict's name in `headwater ledger` and in JSON.
constexpr const char* VerdictName(Verdict verdict) {
  switch (verdict) {
    case Verdict::kApplied:
      return "applied";
    case Verdict::kRefusedStale:
      return "refused_stale";
    case Verdict::kRefusedClosed:
      return "refused_closed";
    case Verdict::kRefusedUpdate:
      return "refused_update";
    case Verdict::kRefusedDiverged:
      return "refused_diverged";
    case Verdict::kRefusedRestored:
      return "refused_restored";
    case Verdict::kRefusedQuarantined:
      return "refused_quarantined";
    case Verdict::kRefusedRevoked:
      return "refused_revoked";
    case Verdict::kRefusedFrozen:
      return "refused_frozen";
    case Verdict::kPending:
      break;
  }
  return "pending";
}

// A site whose loss or size is well above the others' in its region.
struct Outlier {
  std::string site;
  std::optional<double> loss;
  double size = 0;
};

struct Judgement {
  DeltaId delta;
  Verdict verdict = Verdict::kPending;
  std::uint64_t base = 0;
  std::uint64_t tokens = 0;
  float share = 0;  // What the delta was multiplied by in its version's step.
  Cutback cutback;  // It is part of the share.
  // The version that its oldest work was trained from. With a discount, `base` is the version that
  // it was rebased onto. Otherwise they are the same.
  std::uint64_t trained_from = 0;
  // The training loss of its sites, by tokens, but for broken ones. Empty if none reports it.
  std::optional<double> loss;
  double size = 0;  // The root mean square of its median site's changes, divided by their steps.
  std::vector<Outlier> outliers;
};

// Opens a region's next incarnation. Deltas of the previous one that aren't judged yet are refused.
struct IncarnationGrant {
  std::uint32_t region = 0;
  std::uint64_t incarnation = 0;
};

// What an evaluator has measured on a version, by name. A value may be NaN or infinite.
using Figures = std::map<std::string, double>;

struct Evaluation {
  std::uint64_t version = 0;
  std::string reporter;  // The name in its credential.
  Figures figures;
};

// One chosen manifest. An entry without a step leaves the version as it was.
struct LedgerEntry {
  std::uint64_t index = 0;  // From 1.
  Digest digest;
  Digest parent;
  std::optional<std::uint64_t> version;   // The version that this entry made, if it made one.
  std::uint64_t time_s = 0;               // Unix time. Zero in the entries of earlier releases.
  std::optional<std::uint64_t> restores;  // The version whose weights this one has again.
  std::uint64_t step_bytes = 0;
  float outer_rate = 0;
  float outer_momentum = 0;
  float outer_carry = 0;       // How much of the momentum was added before the step.
  bool closing = false;        // No site was training, and the version holds no update.
  float outage = 0;            // If it ends one, that outage's length in versions.
  std::optional<double> loss;  // These two are of its applied deltas together.
  double size = 0;
  std::vector<Judgement> judgements;
  std::vector<IncarnationGrant> grants;
  std::vector<Evaluation> evaluations;  // Of earlier versions.
};

struct Model {
  Version version;
  std::vector<TensorSpec> tensors;
  std::vector<std::vector<float>>
      values;  // One for each tensor, with a value's floats side by side.
};

// A version that the hub keeps for as long as this object lives, and the hub hears its process.
class HeldVersion {
 public:
  // Takes a tensor's values from `first` on. Each stripe calls it from a thread of its own.
  using Sink =
      std::function<Status(std::size_t tensor, std::uint64_t first, std::span<const float> values)>;

  virtual ~HeldVersion() = default;

  [[nodiscard]] virtual const Version& version() const = 0;
  [[nodiscard]] virtual const Progress& progress() const = 0;  // Of the run, at this version.
  [[nodiscard]] virtual const std::vector<TensorSpec>& tensors() const = 0;
  // Passes the float parameters to `sink` as they come, and returns the other tensors. The sink may
  // take any time. What it got is right only if the call succeeds. Any thread may call it.
  [[nodiscard]] virtual Result<Model> Read(const Sink& sink) const = 0;
};

// One connection, for one thread. A hub that has not recovered answers kUnavailable to all but
// StatusJson. After any kUnavailable, the next call connects again. A reader keeps to the run that
// answered it first. If another run takes over the address, its calls fail with kRefused.
class Reader {
 public:
  // `timeout` bounds each silence of the hub, not a whole transfer. A read also waits that long for
  // a stripe that is away, and follows it to a spare.
  static Result<std::unique_ptr<Reader>> Open(HubAddress hub, std::chrono::milliseconds timeout);

  virtual ~Reader() = default;

  // The newest version that the hub has applied.
  virtual Result<Version> Newest() = 0;
  // That version's values, checked against its digest. From a hub of several stripes, it takes
  // all the parts at once, of that version or a newer one.
  virtual Result<Model> ReadNewest() = 0;
  // Up to `most` entries, from `first_index` on.
  virtual Result<std::vector<LedgerEntry>> Entries(std::uint64_t first_index,
                                                   std::uint32_t most) = 0;
  virtual Result<Verdict> Lookup(const DeltaId& delta) = 0;
  // What `headwater status --json` prints.
  virtual Result<std::string> StatusJson() = 0;
  // A kept or recent version, as ReadNewest gives it. Fails with kNotFound if the hub no longer has
  // it.
  virtual Result<Model> ReadVersion(std::uint64_t number) = 0;

  // Says which of a model's tensors are wanted, with one flag for each.
  using Choice = std::function<std::vector<bool>(const std::vector<TensorSpec>&)>;
  // ReadVersion, or ReadNewest without a number, for a model that doesn't fit in memory. All of it
  // is fetched and checked against its digest, but only the wanted tensors get values.
  virtual Result<Model> ReadTensors(std::optional<std::uint64_t> number, const Choice& choose) = 0;

  // Holds that version, or the newest. Fails as ReadVersion does.
  virtual Result<std::unique_ptr<HeldVersion>> Hold(std::optional<std::uint64_t> number) = 0;
  // Holds the version that an evaluator should take after `last`, or gives null if there is none
  // yet. That is the next pinned one, or else the newest kept one, or else the newest.
  virtual Result<std::unique_ptr<HeldVersion>> HoldNext(std::uint64_t last) = 0;
  // Waits until the ledger has the figures, also through a failover. Figures that it gives up on
  // may still get there. It asks `give_up` many times a second, unless the hub is silent.
  virtual Status Report(std::uint64_t version, const Figures& figures,
                        const std::function<bool()>& give_up) = 0;
};

}  // namespace headwater
