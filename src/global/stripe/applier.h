// Moves this stripe of the global model along the ledger, and checkpoints it.
#pragma once

#include <optional>
#include <vector>

#include "global/stripe/checkpointer.h"

namespace headwater {

// G and M, from an earlier Stripe of this process. It spares the next one a replay from the disk.
struct KeptModel {
  struct Origin {
    std::uint64_t version = 0;
    Digest checkpoint;         // That version's name, which tells one history from another.
    std::uint64_t loaded = 0;  // As in proto::StripeReport.
  };

  GlobalModel model;
  Origin origin;
};

class Applier {
 public:
  Applier(const StripeContext& context, Archive& archive, const Chain& chain,
          std::shared_ptr<KeptModel> kept = nullptr);

  // Null if it has none. No job may run any more.
  std::shared_ptr<KeptModel> TakeModel();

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
  [[nodiscard]] std::optional<std::uint64_t> kept_version() const {
    return kept_ ? std::optional(kept_->origin.version) : std::nullopt;
  }
  [[nodiscard]] std::uint64_t next_step() const { return held_ ? held_->version + 1 : 0; }
  [[nodiscard]] VersionSource& versions() { return versions_; }
  // Only for jobs on Queue::kModel.
  [[nodiscard]] const GlobalModel& model() const { return model_; }

 private:
  // The payload that takes the model furthest in one move, up to `limit`.
  [[nodiscard]] std::optional<PayloadId> NextMove(std::uint64_t limit) const;
  // Whether the ledger has the kept model's version.
  [[nodiscard]] bool KeptFits() const;
  void MindKept(const proto::Course& course);
  void Move(const PayloadId& payload);
  // For a job. A step that finds a flipped bit succeeds, and leaves the model with no version.
  Status Take(const PayloadId& payload, const Digest& sealed, std::shared_ptr<const Layout> layout,
              const proto::OuterRule& rule);
  void Reload(std::uint64_t version);
  void Distrust(std::uint64_t trusted_through);

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;

  std::shared_ptr<KeptModel> kept_;  // Until it is taken or dropped, the disk isn't read.
  GlobalModel model_;
  std::optional<KeptModel::Origin> origin_;  // Of `model_`, and also only for its jobs.
  VersionSource versions_{context_, archive_, chain_, model_};
  Checkpointer checkpointer_{context_, archive_, chain_, versions_};
  std::optional<Checkpointer::Held> held_;
  bool reported_ = false;  // The digests of `held_`.
  std::uint64_t loaded_ = 0;
  std::uint64_t rebuilds_ = 0;
  std::optional<std::uint64_t> unproven_from_;  // As in proto::Course.
  bool from_kept_ = false;
  bool busy_ = false;
  Instant read_at_;
};

}  // namespace headwater
