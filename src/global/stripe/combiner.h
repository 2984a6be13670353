// A stripe's part in the open cuts: it gathers pieces of the shards that it owns, broadcasts their
// slices, stores everyone's, and asks again for whatever was lost on the way.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/archive.h"
#include "global/stripe/slice_mixer.h"

namespace headwater {

class Combiner {
 public:
  Combiner(const StripeContext& context, Archive& archive);

  // Agendas must come in order, and be valid for this stripe's layout.
  void OnAgenda(const proto::Agenda& agenda);
  // The leader will make its open cuts again.
  void Retire();
  void OnPiece(RegionId from, const DeltaId& delta, std::uint32_t shard, Blob bytes);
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
  [[nodiscard]] Blob Piece(const DeltaId& delta, std::uint32_t shard) const;
  template <typename Owners>
  [[nodiscard]] std::vector<std::uint32_t> MissingPieces(const DeltaId& delta,
                                                         const Owners& owners) const;
  [[nodiscard]] bool LacksPiecesBefore(const DeltaId& delta) const;
  [[nodiscard]] std::vector<std::vector<std::uint32_t>> MissingSlices(const Task& task) const;

  void MixIfReady(Task& task, std::uint32_t shard);
  void OnMixed(const Digest& step, std::uint32_t shard, const SliceMixer::Mixed& mixed);
  void CancelSlices(const Digest& step);
  void CancelSlicesFor(RegionId to);
  void RetireTasks();
  [[nodiscard]] std::vector<std::uint32_t> OwnShards() const;
  void KeepRestsOf(std::vector<std::uint32_t> shards);
  void Repair();

  const StripeContext& context_;
  Archive& archive_;
  SliceMixer mixer_;  // Only for jobs on Queue::kCombine.
  proto::Agenda agenda_;
  std::map<Digest, Task> tasks_;
  std::map<DeltaId, std::map<std::uint32_t, Blob>> pieces_;
  std::map<std::uint64_t, Digest> broadcasts_;  // Chosen versions' steps, which may be queued.
  std::vector<Flow> flows_;
};

}  // namespace headwater
