#include "sim/sim_region.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"

namespace headwater::sim {

SimRegion::SimRegion(Context context)
    : context_(std::move(context)), shown_(checker().adopted(region())) {}

void SimRegion::NoteGrant(std::uint64_t incarnation) {
  World::Require(incarnation_ == 0 && incarnation > 0, "a process was granted twice");
  incarnation_ = incarnation;
}

// One region drives a buffer's value ever higher, and another ever lower. So each write shows in
// the version that holds it. Two heads of a region would overtake each
// other.
float SimRegion::NoteMark(const Layout& layout, std::uint64_t place, float weight,
                          std::span<float> marks) const {
  if (place < layout.parameter_values()) {
    marks[place] += weight;
    return weight;
  }
  const std::uint64_t turn = (place + region().value()) % world().regions();
  if (turn > 1) return 0;
  const double size = 7 + (world().spares() ? 0 : world().elapsed_s() / 16);
  return marks[place] = static_cast<float>(turn == 0 ? size : -size);
}

DeltaId SimRegion::NoteClosed(const ClosedDelta& work, std::span<const float> values) {
  World::Require(incarnation_ != 0, "a delta was closed with no grant");
  World::Require(work.sequence == ++closed_, "a region skipped a sequence");
  const DeltaId id{region(), incarnation_, closed_};
  checker().OnClosed(id, work, values);
  return id;
}

void SimRegion::NoteJudged(const proto::Judgement& judgement) {
  const DeltaId id{region(), incarnation_, ++judged_};
  World::Require(FromProto(judgement.delta()) == id, "a region's verdicts came out of order");
  // The checker learns of a manifest when the step that chose it ends.
  world().AfterOn(host(), {}, [this, id, verdict = VerdictOf(judgement)](Process&) {
    checker().OnJudged(id, verdict);
  });
}

void SimRegion::NoteAdopted(const Version& version) {
  World::Require(view().held || version.number - 1 == adopted_,
                 "a region skipped versions in the middle of a round");
  World::Require(version.number >= adopted_ && (version.number >= shown_ || context_.in_doubt()),
                 "a region was given an older version");
  adopted_ = version.number;
  if (const Floats sketch = context_.sketch(); !sketch.empty()) {
    return checker().OnSketched(region(), version, sketch);
  }
  checker().OnAdopted(region(), version, context_.weights());
}

void Mark(regional::SharedVectors& shared, std::uint64_t place, float mark) {
  const regional::SharedVectors::Locks locks = shared.Lock({place, 1});
  if (place < shared.layout().parameter_values()) {
    shared.progress()[place] += mark;
  } else if (std::abs(mark) > std::abs(shared.progress()[place])) {
    shared.progress()[place] = mark;  // Unless a later round was folded first.
  }
}

FirstWeights StripeOf(const FirstWeights& whole, StripeId stripe, std::uint32_t stripes) {
  const auto part = whole.layout->StripeValues(stripe, stripes).Of(*whole.weights);
  return {whole.layout, std::make_shared<const Floats>(part.begin(), part.end())};
}

}  // namespace headwater::sim
