// What a stripe does to its region's vectors: the head's tasks, previews of arriving slices, and a
// sketch while the hub is far behind.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/applier.h"
#include "global/stripe/delta_maker.h"
#include "global/stripe/scatter.h"
#include "global/stripe/swatch_cutter.h"

namespace headwater {

class RegionWork {
 public:
  RegionWork(const StripeContext& context, RegionalStripe& region, const Applier& applier,
             Combiner& combiner);

  void OnAgenda(const proto::Agenda& agenda);
  void OnVerdicts();
  void OnOutlook(const proto::Outlook& outlook);
  void OnTask(const proto::Task& task);
  void OnWant(RegionId from, const proto::WantPieces& want) { scatter_.OnWant(from, want); }
  void OnSlice(ArrivedSlice slice);
  void Advance();
  void Retire() { scatter_.DropAll(); }
  [[nodiscard]] Sketch& sketch() { return sketch_; }
  [[nodiscard]] const Sketch& sketch() const { return sketch_; }

  // Gives each task's result once.
  void Describe(proto::StripeReport& report);

 private:
  void Seal(const proto::Task::Seal& seal);
  void SendRestIfListed();
  void Adopt(const proto::Task::Adopt& adopt);

  const StripeContext& context_;
  const Applier& applier_;
  DeltaMaker maker_;                    // Only for jobs on Queue::kModel.
  std::optional<SwatchCutter> cutter_;  // The same. From the first adoption on.
  Scatter scatter_;
  Sketch sketch_{context_, applier_.model()};

  proto::Agenda agenda_;
  std::optional<proto::TaskResult> result_;
  std::uint64_t incarnation_ = 0;  // Of the deltas that it has sealed.
  DeltaId rest_;                   // The last that it has sent.

  bool may_preview_ = false;
  bool preview_due_ = false;
  Instant preview_at_;
  std::vector<ArrivedSlice> arrived_;
};

}  // namespace headwater
