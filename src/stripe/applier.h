// Moves this hub's global model along the ledger, and checkpoints it.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "stripe/chain.h"
#include "stripe/global_model.h"

namespace headwater {

class Applier {
 public:
  // `on_applied` runs after each move, before the next is queued.
  Applier(const Context& context, Archive& archive, const Chain& chain,
          std::function<void()> on_applied);

  void Advance();
  // A majority computed this digest. If this hub's differs, it rebuilds its model.
  void Compare(const Version& agreed);

  [[nodiscard]] const std::optional<Version>& applied() const { return applied_; }
  [[nodiscard]] std::uint64_t next_step() const { return applied_ ? applied_->number + 1 : 0; }
  // Only for jobs on Queue::kModel.
  [[nodiscard]] const GlobalModel& model() const { return model_; }

 private:
  void Move(const PayloadId& payload);
  void CheckpointIfDue();

  const Context& context_;
  Archive& archive_;
  const Chain& chain_;
  std::function<void()> on_applied_;

  GlobalModel model_;
  std::optional<Version> applied_;
  bool busy_ = false;
  Instant read_at_;
  std::map<std::uint64_t, Digest> recent_digests_;
  // Checkpoints up to this version aren't suspected when a digest differs.
  std::optional<std::uint64_t> trusted_through_;
  bool rebuilding_ = false;
};

}  // namespace headwater
