// The names that sites, readers and hubs share.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "headwater/unit.h"

namespace headwater {

// 128 bits that name some bytes. It guards against accidents; TLS guards against attackers.
struct Digest {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  [[nodiscard]] std::string Hex() const;
  friend auto operator<=>(const Digest&, const Digest&) = default;
};

// An acknowledged state of the global model. One number means one digest everywhere.
struct Version {
  std::uint64_t number = 0;
  Digest digest;

  friend bool operator==(const Version&, const Version&) = default;
};

// A region's position in the cluster file, from 0.
#ifndef HEADWATER_INTERNAL  // Which has a type of its own for it.
using RegionId = std::uint32_t;
#endif

// Names a region's delta. Incarnations and sequences count from 1. Written "2/1/57".
struct DeltaId {
  std::uint32_t region = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t sequence = 0;

  [[nodiscard]] std::string Text() const;
  friend auto operator<=>(const DeltaId&, const DeltaId&) = default;
};

enum class Verdict {
  kPending,             // Not judged yet.
  kApplied,             // In exactly one version.
  kRefusedStale,        // Its work was too old to be rebased.
  kRefusedClosed,       // Its hub restarted before it was judged.
  kRefusedUpdate,       // Only of an update: its hub refused it, so it is in no delta.
  kRefusedDiverged,     // It was larger than its steps allow, or than any weight may be.
  kRefusedRestored,     // Its work is from before `headwater restore`.
  kRefusedQuarantined,  // `headwater quarantine` has named its region.
  kRefusedRevoked,      // It holds work of a site whose credential was revoked.
  kRefusedFrozen,       // It came after `drain --freeze`, or after a restore during a drain.
};

// Why work counts for less than its tokens ask for. Each factor is 1 unless that is a reason.
struct Cutback {
  float discount = 1;  // It is more than S versions old.
  float cap = 1;       // Its steps are far slower than its peers'.
  float limit = 1;     // Only in ledgers of releases up to 0.4, for its size.
  std::string reason;  // The same in words. Empty if the work counts in full.
};

// The last time that `headwater restore` took the model back. All zero if it never has.
struct Restore {
  std::uint64_t version = 0;  // The version that it made,
  std::uint64_t from = 0;     // with the weights of this one.
  double undone_steps = 0;    // Of Progress::steps, those that the model no longer holds.

  bool operator==(const Restore&) const = default;
};

// How far the run has come, counting only work in acknowledged versions.
struct Progress {
  double steps = 0;  // Optimizer steps of a typical site.
  std::uint64_t tokens = 0;
  Restore restore;
  Unit unit = Unit::kUnknown;  // Of `tokens`. The first work in a version sets it.
  // How often steps and tokens were taken back, by `restore --rewind` or a start from a backup.
  std::uint32_t rewinds = 0;
  // The same for a run and all runs that go on from its backups. Zero if it isn't known.
  std::uint64_t lineage = 0;

  bool operator==(const Progress&) const = default;
};

enum class DType {
  kFloat32,
  kBFloat16,
  kFloat16,
  // A buffer becomes a kWideInt64, unless its run began under an earlier release, and holds it to
  // 24 bits. Sites may give any type of int64, and get the run's.
  kInt64,
  // The rest are only for buffers. Hubs hold these three as sums of 3, 3 and 2 floats.
  kExactInt64,
  kFloat64,
  kInt32,
  kInt16,
  kInt8,
  kUInt8,
  kBool,
  kFloat8E4M3,  // These two travel as bytes, so all sites must give such a buffer the same type.
  kFloat8E5M2,
  kWideInt64,  // A sum of 3 floats.
};

// How an optimizer rounds its results into a tensor's type.
enum class Rounding {
  // This drops a small weight decay. So a share below 2^-8 in bf16, or 2^-11 in fp16, is not taken
  // as decay, and what is left of it counts as work.
  kNearest,
  // Stochastically, or with a Kahan sum. Any share then acts, on average.
  kUnbiased,
};

// Which matrices a tensor holds. The update rule evens out the directions of each matrix's update,
// and only averages other values.
enum class TensorKind {
  kByShape,  // kPlain below two dimensions, kStack for three with over 16 in the last, else
             // kMatrix.
  kPlain,    // None.
  kMatrix,   // One, with a row for each index of the first dimension, like a convolution's filters.
  kStack,    // The last two dimensions are a matrix's rows and columns, as with stacked experts.
  kTiles,    // One of shape [rows / t, columns / t, t, t], stored in square tiles.
};

// One tensor of the model. Every site of a run lists the same tensors, and the first one's order
// becomes the run's. The ranks of a site list them in one order.
struct TensorSpec {
  std::string name;
  std::vector<std::uint64_t> shape;
  DType dtype = DType::kFloat32;  // How it is exported. Hubs hold every value as fp32.
  // A statistic that the loop keeps refreshing. A running site keeps its own, and a version has a
  // recent snapshot: the sites' mean for fp32, bf16 and fp16, and one site's for any other type.
  bool buffer = false;
  std::vector<std::string> aliases;  // The other names of a tied tensor.
  TensorKind kind = TensorKind::kByShape;
  // Not empty for one of SiteOptions::constants. Those come last in a model, and have no values.
  // `buffer` marks one that a saved model doesn't have.
  std::vector<double> fingerprint;
};

// How a client reaches its region's hub.
struct HubAddress {
  // "host:port". For a hub of several machines, all of theirs, with commas between them.
  std::string address;
  std::string credentials;  // A PEM file from `headwater init` or `headwater issue`.
};

}  // namespace headwater
