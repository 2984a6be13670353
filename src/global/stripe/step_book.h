// What a stripe knows of the ledger: which deltas are judged, and its own part of the steps of the
// newest versions and of the older ones that it has a use for.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/layout.h"
#include "proto/stripe.pb.h"
#include "store/storage.h"

namespace headwater {

struct WantedPayload {
  PayloadId id;
  proto::PayloadRef payload;  // It has no name if its digest is not known.
  bool repair = false;        // Of damage. It may be that no peer has it.
  bool later = false;         // Nothing more of it is asked for now, but what comes is taken.
};

// What a version is made from: a step, or the checkpoint of the version that it `restores`.
inline PayloadId StepId(const Digest& name, std::uint64_t version, std::uint64_t restores,
                        std::uint32_t shards) {
  if (restores == 0) return {name, PayloadKind::kStep, version, shards};
  return {name, PayloadKind::kCheckpoint, restores, shards};
}

class StepBook {
 public:
  struct Entry {
    Digest name;
    SealedPayload sealed;
    Digest checkpoint;
    std::uint64_t restores = 0;
    float rate = 0;
    float momentum = 0;
    float look_ahead = 0;
    float hold = 0;
    float carry = 0;
    float dither = 0;
    proto::OuterRule::Arithmetic arithmetic{};
    mutable bool used = true;  // Since the book was last thinned.
  };

  StepBook(StripeId stripe, std::uint32_t stripes) : stripe_(stripe), stripes_(stripes) {}

  void Take(const proto::StripeOrders& orders);
  // Now and then forgets the versions that Need was not called for lately, but for the `recent`.
  void Thin(std::uint64_t recent);

  // Whether the version is in the book, where it then stays for a while. If not, the head is asked
  // for it.
  bool Need(std::uint64_t version) const;  // NOLINT(modernize-use-nodiscard)
  [[nodiscard]] const std::set<std::uint64_t>& wanted() const { return wanted_; }
  [[nodiscard]] bool Has(std::uint64_t version) const { return entries_.contains(version); }

  // The newest version, this stripe's layout and the whole model's. Empty before version 0.
  [[nodiscard]] std::optional<std::uint64_t> version() const;
  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }
  [[nodiscard]] const std::shared_ptr<const Layout>& whole_layout() const { return whole_layout_; }
  [[nodiscard]] StripeId stripe() const { return stripe_; }

  // For a version in the book.
  [[nodiscard]] const Entry& at(std::uint64_t version) const { return entries_.at(version); }
  [[nodiscard]] WantedPayload Step(std::uint64_t version) const;
  [[nodiscard]] proto::OuterRule Rule(std::uint64_t version) const;
  // Every hub's checkpoint of a version has the same name.
  [[nodiscard]] PayloadId Checkpoint(std::uint64_t version) const;

  // For fetching it by its name alone.
  [[nodiscard]] WantedPayload CheckpointByName(std::uint64_t version) const;
  [[nodiscard]] std::uint64_t checkpoint_bytes() const;
  // Whether it is a restore whose part has no digest in the ledger.
  [[nodiscard]] bool LacksDigest(std::uint64_t version) const {
    return at(version).restores != 0 && at(version).sealed.digest == Digest();
  }

  // The versions that restores made. Each has the checkpoint that it restores as its step, and as
  // its own checkpoint too.
  [[nodiscard]] const auto& restores() const { return kept_.restores(); }
  [[nodiscard]] const auto& kept() const { return kept_.kept(); }
  // As in LedgerTip.
  [[nodiscard]] bool Protects(const proto::Kept& kept) const {
    return kept.pinned() || kept.version() == kept_.undo();
  }

  [[nodiscard]] bool Judged(const DeltaId& delta) const;

 private:
  StripeId stripe_;
  std::uint32_t stripes_;
  std::shared_ptr<const Layout> whole_layout_;
  std::shared_ptr<const Layout> layout_;
  std::map<std::uint64_t, Entry> entries_;
  std::size_t thin_at_ = 0;
  mutable std::set<std::uint64_t> wanted_;
  proto::KeptParts kept_;
  std::map<RegionId, DeltaId> judged_through_;
};

}  // namespace headwater
