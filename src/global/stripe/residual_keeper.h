// Keeps a copy of all that a stripe's codecs hold back, so that the hub's next process can hand it
// in after a crash. Each copy is stored before anything leaves that relies on it, and the ledger
// then tells which of them count:
//
// - Of what the region's deltas left in A, only the rest of the last one that was applied.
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

// Safe to call from any thread.
class ResidualKeeper {
 public:
  ResidualKeeper(ResidualStore& store, spdlog::logger& log);

  // `rests` are as in SealedDelta.
  void KeepRests(const DeltaId& delta, const Shards& rests);
  // Its region's earlier deltas have been followed by this one, which has its verdict.
  void OnJudged(const DeltaId& delta);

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
