// Keeps a copy of all that a stripe's codecs hold back, so that the hub's next process can hand it
// in after a crash. Each copy is stored before anything leaves that relies on it, and the ledger
// then tells which of them count:
//
// - Of the region's debts, as in global/stripe/arrears.h, what no applied delta has paid.
// - Of an owner's E, for each shard, what the last chosen step left, and what was inherited since.
#pragma once

#include <spdlog/logger.h>

#include <map>
#include <mutex>
#include <vector>

#include "global/stripe/global_model.h"
#include "global/stripe/step_book.h"
#include "store/residual_store.h"

namespace headwater {

// Of a region's last deltas, by sequence. A later one that isn't there has not been applied.
using PastShares = google::protobuf::Map<std::uint64_t, float>;

// A debt is the rest of the delta that is its label's `source`, or arrears that were put into A
// after that delta. The next one carries `weight` times its values. Arrears are in the model's
// units, and replace the shard's earlier debts whose carriers are up to their `version`.
inline Digest SourceOf(const DeltaId& delta) { return {delta.incarnation, delta.sequence}; }
inline std::uint64_t CarrierOf(const ResidualLabel& debt) { return debt.source.low + 1; }
// How many times the model lacks its values. Zero if that is within the precision of kDebtBits.
double UnpaidOf(const ResidualLabel& debt, const PastShares& shares);

// Safe to call from any thread.
class ResidualKeeper {
 public:
  ResidualKeeper(ResidualStore& store, spdlog::logger& log);

  void KeepDebt(const ResidualLabel& debt, ByteView values);
  // Those that deltas up to `through` carry.
  void ReleaseDebts(std::uint32_t shard, std::uint64_t through = UINT64_MAX);

  // E after the step, or null if it holds no work back.
  void KeepMixed(const Digest& step, std::uint64_t version, std::uint32_t shard,
                 const Blob& residual);
  void Settle(const Digest& step, bool chosen);
  void KeepInherited(std::uint64_t version, std::uint32_t shard, double weight, ByteView residual);
  // The shard's E has been given up.
  void Release(std::uint32_t shard);

  // What earlier processes left that no version holds, each with its version and its weight. The
  // rest is removed. For one call, once `book` has every step that they mixed.
  std::vector<ResidualLabel> FindOwed(const StepBook& book, const proto::Succession& succession);
  // One of those. It is no longer kept. Null if it can't be read.
  Blob Take(const ResidualLabel& label);

 private:
  // These require the mutex.
  bool Put(ResidualLabel label, ByteView bytes);
  template <typename Picks>
  void RemoveIf(const Picks& picks);

  ResidualStore& store_;
  spdlog::logger& log_;
  std::mutex mutex_;
  std::vector<ResidualLabel> found_;  // At the start.
  std::vector<ResidualLabel> kept_;   // By this process.
  std::uint64_t serial_ = 0;
  bool has_warned_ = false;
};

}  // namespace headwater
