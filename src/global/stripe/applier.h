// Moves this stripe of the global model along the ledger, and checkpoints it.
#pragma once

#include <optional>
#include <vector>

#include "global/stripe/checkpointer.h"

namespace headwater {

class Applier {
 public:
  Applier(const StripeContext& context, Archive& archive, const Chain& chain);

  void Advance(const proto::Course& course);
  // Gives each version's shard digests once.
  void Describe(proto::StripeReport& report);

  // Adds the names of the payloads that are being read or written.
  void ListInUse(std::vector<Digest>& names);

  // Whether the model is on its way from `applied` to another version.
  [[nodiscard]] bool moving() const { return busy_; }
  [[nodiscard]] std::optional<std::uint64_t> applied() const {
    return held_ ? std::optional(held_->version) : std::nullopt;
  }
  [[nodiscard]] std::uint64_t next_step() const { return held_ ? held_->version + 1 : 0; }
  [[nodiscard]] VersionSource& versions() { return versions_; }
  // Only for jobs on Queue::kModel.
  [[nodiscard]] const GlobalModel& model() const { return model_; }

 private:
  // The payload that takes the model furthest in one move, up to `limit`.
  [[nodiscard]] std::optional<PayloadId> NextMove(std::uint64_t limit) const;
  void Move(const PayloadId& payload);
  // For a job.
  Status Take(const PayloadId& payload, std::shared_ptr<const Layout> layout,
              const proto::OuterRule& rule);
  void Reload();
  void Distrust(std::uint64_t trusted_through);

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;

  GlobalModel model_;
  VersionSource versions_{context_, archive_, chain_, model_};
  Checkpointer checkpointer_{context_, archive_, chain_, versions_};
  std::optional<Checkpointer::Held> held_;
  bool reported_ = false;  // The digests of `held_`.
  std::uint64_t loaded_ = 0;
  std::uint64_t rebuilds_ = 0;
  std::optional<std::uint64_t> unproven_from_;  // As in proto::Course.
  bool busy_ = false;
  Instant read_at_;
};

}  // namespace headwater
