// Keeps a copy of all that a stripe's codecs hold back, so that the hub's next process can hand it
// in after a crash. Each copy is stored before anything leaves that relies on it, and the ledger
// then tells which of them count:
//
// - Of the region's debts, as in global/stripe/arrears.h, what no applied delta has paid.
// - Of an owner's E, for each shard, what the last chosen step left, and what was inherited since.
// - Of an E that has left for its heir, all, until the heir has a copy. That one notes each
// arrival,
//   so that it can tell what to ask for again, as in global/stripe/handovers.h.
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

// One shard's E, on its way from one owner to the next.
struct Handover {
  std::uint64_t id = 0;
  std::uint32_t shard = 0;
  std::uint64_t version = 0;  // The last that it is the rest of.
};
inline Handover HandoverOf(const ResidualLabel& label) {
  return {label.source.high, label.shard, label.version};
}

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
  // The shard's E has been given up.
  void Release(std::uint32_t shard);

  // The same, but it is about to be sent.
  void KeepSent(const Handover& handover, RegionId heir, ByteView residual);
  void KeepArrived(const Handover& handover, ByteView residual);
  // Drops what was sent with this id, or the note that it has arrived.
  void ReleaseHandover(std::uint64_t id);
  // What earlier processes took, as far as they noted it. For one call, at the start.
  std::vector<Handover> FindArrivals();
  // The version after which that lacks none. For one call, once this process has its
  // `incarnation`, which it got no later than `version`.
  std::uint64_t NoteSuccession(std::uint64_t incarnation, std::uint64_t version);

  // What earlier processes left that no version holds, each with its version and its weight. The
  // rest is removed. For one call, once `book` has every step that they mixed.
  std::vector<ResidualLabel> FindOwed(const StepBook& book, const proto::Succession& succession);
  // One of those, which is now kept as inherited, unless it was sent. Null if it can't be read.
  Blob Take(const ResidualLabel& label);
  void Discard(const ResidualLabel& label);

 private:
  // These require the mutex.
  bool Put(ResidualLabel label, ByteView bytes);
  void NoteArrival(const Handover& handover);
  template <typename Picks>
  void RemoveIf(const Picks& picks);

  ResidualStore& store_;
  spdlog::logger& log_;
  std::mutex mutex_;
  std::vector<ResidualLabel> found_;  // At the start.
  std::vector<ResidualLabel> kept_;   // By this process.
  std::uint64_t serial_ = 0;
  bool has_warned_ = false;
  bool lacks_notes_ = false;
};

}  // namespace headwater
