// A regional tier whose every round adds 1 to a few values, at random places. Each stripe folds the
// round in its own time.
#pragma once

#include <deque>
#include <optional>

#include "base/ids.h"
#include "region/stripe/shared_vectors.h"
#include "sim/ports.h"
#include "sim/sim_region.h"

namespace headwater::sim {

class MarkingRegion : public SimRegion {
 public:
  struct Sites {
    FirstWeights first;  // The whole vector.
    Duration round{};
    std::uint32_t marks = 1;  // In each shard. Many make a delta as large as the codec allows.
  };

  // Without `sites` the region does no work.
  MarkingRegion(Context context, std::optional<Sites> sites);
  ~MarkingRegion() override { *ended_ = true; }

  // Folds a round, if one is due.
  void Train() override;
  RegionalStripe& stripe(StripeId stripe) override { return stripes_.at(stripe); }

  // As if a site took half a second to bring its model of this version, and the work of so many
  // rounds.
  void Resume(std::uint64_t version, std::uint32_t rounds);

  void SetRun(const RunView& run) override { resting_ = run.intake != Intake::kAll; }
  [[nodiscard]] RegionView view() const override;
  void WantFirstWeights() override;
  void Grant(std::uint64_t incarnation) override { NoteGrant(incarnation); }
  void Judged(const proto::Judgement& judgement, std::uint64_t /*parent*/) override {
    NoteJudged(judgement);
  }
  void Vouch(const Version& /*version*/, bool /*ours*/) override {}
  void Hold() override { hold_ = true; }
  void Release() override { hold_ = false; }
  ClosedDelta Close(std::optional<Codec> codec) override;
  Move MoveOnto(const Layout& layout, const Version& version, std::uint64_t void_before) override;
  void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
               const Progress& progress) override;

 private:
  struct Vectors : RegionalStripe {
    Vectors(const MarkingRegion& region, StripeId stripe) : region(region), stripe(stripe) {}
    std::optional<FirstWeights> TakeFirstWeights() override;
    void Reset(const std::shared_ptr<const Layout>& layout) override;
    SealedDelta Seal(const SealOrder& order) override { return shared.value().Seal(order); }
    std::vector<Blob> TakeRest(const SealOrder& order) override {
      return shared.value().TakeRest(order);
    }
    void Edit(std::span<const Tile> tiles, const Change& change) override {
      shared.value().Edit(tiles, change);
    }
    void Settle(std::uint64_t sequence, double kept) override {
      shared.value().Settle(sequence, kept);
    }
    void SetGain(float /*gain*/) override {}
    void CloseDecay(std::optional<float> /*gain*/) override {}

    const MarkingRegion& region;
    StripeId stripe;
    std::optional<regional::SharedVectors> shared;
  };

  void Count(std::uint32_t rounds);

  std::optional<Sites> sites_;
  std::shared_ptr<bool> ended_ = std::make_shared<bool>();  // As in Place.
  Instant resumed_at_;
  std::deque<Vectors> stripes_;

  bool gave_first_weights_ = false;
  bool hold_ = false;
  bool void_ = false;
  bool resting_ = false;
  std::uint32_t folds_under_way_ = 0;
  std::shared_ptr<const Layout> layout_;  // Null until a version is adopted.
  std::uint64_t version_ = 0;
  Floats marks_;  // What the open delta should hold.
  Instant round_at_;
  std::optional<ClosedDelta> open_;
  SealOrder sealing_;  // The last.
};

}  // namespace headwater::sim
