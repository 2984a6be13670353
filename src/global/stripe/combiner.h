// A stripe's part in the open cuts: it gathers pieces of the shards that it owns, broadcasts their
// slices, stores everyone's, and asks again for whatever was lost on the way.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/archive.h"
#include "global/stripe/handovers.h"
#include "global/stripe/residual_keeper.h"
#include "global/stripe/slice_mixer.h"

namespace headwater {

class Combiner {
 public:
  Combiner(const StripeContext& context, Archive& archive, ResidualKeeper& keeper);

  // Agendas must come in order, and be valid for this stripe's layout.
  void OnAgenda(const proto::Agenda& agenda);
  void OnSuccession(const proto::Succession& succession) { succession_ = succession; }
  // `handover` is as in the parcel's header.
  void OnPiece(RegionId from, const DeltaId& delta, std::uint32_t shard, Blob bytes,
               std::uint64_t handover = 0);
  void OnHandover(RegionId from, const proto::Handover& word) { handovers_.OnMessage(from, word); }
  void OnSlice(RegionId from, const PayloadId& step, std::uint32_t shard, Blob bytes);
  // `needed` names steps that agreement may yet choose, whatever the agenda says.
  void Advance(const std::vector<Digest>& needed);

  void Describe(proto::StripeReport& report) const;

 private:
  struct Task {
    proto::Cut cut;
    PayloadId step;
    std::vector<bool> mixed;  // For each shard: done, under way, or another hub's.
    Instant began_at;
    bool open = true;  // The agenda lists it.
  };

  struct Flow {
    Instant pieces_at;  // When one last came from this hub, or was asked for.
    Instant slices_at;
  };

  // How long until the step of `version` will have arrived, at its pace so far. Empty if unknown.
  [[nodiscard]] std::optional<double> RemainingS(std::uint64_t version) const;
  [[nodiscard]] bool GetsSlices(RegionId region) const;
  [[nodiscard]] bool Lost(const PayloadId& step) const;
  [[nodiscard]] bool StillCounts(std::uint64_t version) const;
  [[nodiscard]] std::uint64_t OrderOfResidual(std::uint32_t shard) const;
  [[nodiscard]] RegionId Heir(std::uint32_t shard) const;
  [[nodiscard]] Blob Piece(const DeltaId& delta, std::uint32_t shard) const;
  template <typename Owners>
  [[nodiscard]] std::vector<std::uint32_t> MissingPieces(const DeltaId& delta,
                                                         const Owners& owners) const;
  [[nodiscard]] std::vector<std::vector<std::uint32_t>> MissingSlices(const Task& task) const;

  void MixIfReady(Task& task, std::uint32_t shard);
  void OnMixed(const Digest& step, std::uint32_t shard, const SliceMixer::Mixed& mixed);
  void CancelSlices(const Digest& step);
  void CancelSlicesFor(RegionId to);
  void RetireTasks();
  void HandOver();
  void Succeed(const proto::Succession& succession);
  void OnResidual(RegionId from, const Handover& handover, Blob bytes);
  // `fetch` runs on Queue::kCombine, leaves the keeper a copy, and may give null.
  void Inherit(std::uint64_t version, std::uint32_t shard, double weight,
               std::function<Blob()> fetch);
  void Repair();

  const StripeContext& context_;
  Archive& archive_;
  ResidualKeeper& keeper_;
  SliceMixer mixer_;  // Only for jobs on Queue::kCombine.
  proto::Agenda agenda_;
  std::optional<proto::Succession> succession_;  // Until there is an agenda to go by.
  // The shards that may have a residual here, each with the last version that it is the rest of.
  std::map<std::uint32_t, std::uint64_t> residuals_;
  Handovers handovers_{context_, keeper_};
  std::map<Digest, Task> tasks_;
  std::map<DeltaId, std::map<std::uint32_t, Blob>> pieces_;
  std::map<std::uint64_t, Digest> broadcasts_;  // Chosen versions' steps, which may be queued.
  std::vector<Flow> flows_;
};

}  // namespace headwater
