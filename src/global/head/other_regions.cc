#include "global/head/other_regions.h"

#include <algorithm>
#include <vector>

#include "base/convert.h"
#include "base/median.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

constexpr std::size_t kKeptDeltas = 8;

}  // namespace

ForeignWork ForeignWorkIn(const proto::Manifest& manifest, RegionId self, Swatch step,
                          const std::map<DeltaId, Swatch>& own_deltas) {
  if (step.empty()) return {};
  ForeignWork work{.swatch = std::move(step)};
  std::vector<const proto::Judgement*> witnesses;
  std::vector<double> batches;
  std::vector<double> paces;
  std::vector<double> losses;
  double shares = 0;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied()) continue;
    shares += judgement.share();
    if (judgement.delta().region() != self) {
      batches.push_back(judgement.tally().step_tokens());
      paces.push_back(judgement.tally().steps_s());
      if (judgement.tally().has_loss()) losses.push_back(judgement.tally().loss());
      if (judgement.tally().has_agreement() && judgement.tally().agreement() >= -1)
        witnesses.push_back(&judgement);
      continue;
    }
    const auto own = own_deltas.find(FromProto(judgement.delta()));
    if (own == own_deltas.end() || own->second.empty()) return {};
    AddScaled(own->second, -judgement.share(), work.swatch);
  }
  if (batches.empty()) return {};
  work.step_tokens = LowerMedian(std::move(batches));
  work.steps_s = LowerMedian(std::move(paces));
  if (!losses.empty()) work.loss = LowerMedian(std::move(losses));
  std::ranges::sort(witnesses, std::greater(),
                    [](const auto* one) { return one->tally().agreement(); });
  double heard = 0;
  for (const proto::Judgement* witness : witnesses) {
    heard += witness->share();
    if (witness == witnesses.front() || 2 * heard <= shares) continue;
    work.agreement = witness->tally().agreement();
    break;
  }
  return work;
}

void OtherRegions::OnSealed(const DeltaId& delta, const proto::Patches& patches) {
  deltas_[delta] = JoinPatches(patches);
  if (deltas_.size() > kKeptDeltas) deltas_.erase(deltas_.begin());
}

ForeignWork OtherRegions::In(VersionNumber version, const proto::Patches& step) const {
  const Result<proto::Manifest> manifest = context_.ledger.Read(context_.ledger.IndexOf(version));
  if (!manifest.ok()) return {};
  return ForeignWorkIn(*manifest, context_.self, JoinPatches(step), deltas_);
}

}  // namespace headwater
