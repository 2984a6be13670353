// A region's part in versions: when it seals, what became of its deltas, and when it adopts.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "stripe/applier.h"
#include "stripe/delta_maker.h"
#include "stripe/scatter.h"

namespace headwater {

class Contributor {
 public:
  Contributor(const Context& context, std::uint64_t nonce, RegionalTier& region,
              const Applier& applier, Combiner& combiner);

  // Agendas must come in order, and be valid for the ledger's layout.
  void OnAgenda(const proto::Agenda& agenda);
  void OnChosen(const proto::Manifest& manifest);
  void OnWant(RegionId from, const proto::WantPieces& want) { scatter_.OnWant(from, want); }
  void OnSlice(ArrivedSlice slice);
  // Moves the region onto the applied version, unless the hub is still catching up. Call only once
  // the hub may show versions.
  void Adopt();
  void Advance(bool has_leader);

  void Describe(proto::Report& report) const;
  // Whether the ledger has given this region to a later process.
  [[nodiscard]] bool superseded() const;

 private:
  void WatchRegion();
  void Preview();
  [[nodiscard]] bool SealIsDue() const;
  void Seal();
  proto::DeltaHeader& Announce(const ClosedDelta& work);

  const Context& context_;
  std::uint64_t nonce_;
  RegionalTier& region_;  // Only for jobs on Queue::kModel, like `maker_`.
  const Applier& applier_;
  const Combiner& combiner_;
  DeltaMaker maker_;
  Scatter scatter_;

  proto::Agenda agenda_;
  Instant seal_at_;
  std::uint64_t incarnation_ = 0;
  std::deque<proto::DeltaHeader> unjudged_;
  // For each version not yet adopted, the last sequence that it or an earlier entry judged.
  std::map<std::uint64_t, std::uint64_t> settled_by_;
  std::uint64_t settled_sequence_ = 0;

  std::optional<Version> adopted_;
  Instant adopt_at_;
  std::optional<std::uint64_t> open_base_;
  Instant working_until_;
  bool sealing_ = false;
  double sealing_s_ = 0;  // What the last one took. The next begins that much sooner.
  bool watching_ = false;
  Instant watch_at_;

  bool may_preview_ = false;
  bool preview_due_ = false;
  Instant preview_at_;
  std::vector<ArrivedSlice> arrived_;
};

}  // namespace headwater
