#include "sim/data_checker.h"

#include "base/convert.h"
#include "data/order.h"
#include "sim/world.h"

namespace headwater::sim {

void DataChecker::OnClosed(const DeltaId& delta, const std::vector<TrueSample>& samples) {
  std::ranges::copy(samples, std::back_inserter(deltas_[delta]));
}

void DataChecker::OnPassesDone(std::uint64_t set, std::uint64_t passes) {
  FollowLedger();
  World::Require(passes <= most_passes_done_[set], "a site was told of a pass that isn't done");
}

void DataChecker::FollowLedger() {
  while (positions_.index() < chosen_.size()) {
    const proto::Manifest manifest = chosen_.at(positions_.index() + 1);
    if (manifest.has_restore()) model_ = versions_.at(manifest.restore().from());
    Apply(manifest);
    for (const proto::DataBar& bar : manifest.data().bars()) {
      Bars& bars = bars_[positions_.sets().at(bar.set()).spec.size()];
      bars.places.Add(data::Ranges(bar.places()));
      bars.samples.Add(data::Ranges(bar.samples()));
    }
    if (manifest.has_payload()) versions_[manifest.version()] = model_;
    for (const data::SetPositions& set : positions_.sets()) CheckPasses(set);
  }
}

void DataChecker::Apply(const proto::Manifest& manifest) {
  std::multiset<TrueSample> trained;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied()) continue;
    for (const TrueSample& sample : deltas_[FromProto(judgement.delta())]) {
      trained.insert(sample);
    }
  }
  std::multimap<std::pair<std::uint64_t, std::uint64_t>, bool> repeats;  // Whether it is barred.
  positions_.Follow(manifest, [&](const proto::Judgement& judgement, const proto::DataDone& done,
                                  const data::Ranges& places) {
    const proto::DataSet& spec = positions_.sets().at(done.set()).spec;
    // Sites pass over these, once they have heard.
    const data::Ranges& barred = bars_[spec.size()].samples;
    const data::Order order(spec);
    Held& held = model_[spec.size()];
    for (const data::Span& span : places) {
      held.done.resize(std::max(held.done.size(), span.end));
      for (std::uint64_t place = span.first; place < span.end; ++place) {
        World::Require(!held.done[place], "a version holds a sample of a pass twice");
        held.done[place] = true;
        World::Require(!judgement.cutback().has_discount() ||
                           judgement.cutback().discount() > 0.499 || held.repeated.Has(place),
                       "a sample is done by its only go, which counts for under a half");
        World::Require(
            !trained.extract({spec.size(), order.SampleAt(place), place / spec.size()}).empty() ||
                barred.Has(order.SampleAt(place)),
            "the ledger has a sample as done that its version didn't get");
      }
    }
    for (const data::Span& span : data::Decode(done.repeats())) {
      held.repeated.Add(span);
      for (std::uint64_t place = span.first; place < span.end; ++place) {
        ++held.repeats;
        const std::uint64_t index = order.SampleAt(place);
        repeats.insert({{spec.size(), index}, barred.Has(index)});
      }
    }
  });
  for (const TrueSample& sample : trained) {
    World::Require(!repeats.extract({sample.set, sample.index}).empty(),
                   "a version holds a sample that the ledger doesn't record");
  }
  World::Require(std::ranges::all_of(repeats, [](const auto& each) { return each.second; }),
                 "the ledger records a repeat that its version didn't get");
}

void DataChecker::CheckPasses(const data::SetPositions& set) {
  const std::uint64_t size = set.spec.size();
  const std::uint64_t passes = set.PassesDone();
  const Held& held = model_[size];
  const data::Order order(set.spec);
  World::Require(held.repeats == set.repeats,
                 "the ledger miscounts the repeats that the model holds");
  World::Require(std::cmp_equal(set.Done().count(), std::ranges::count(held.done, true)),
                 "the ledger miscounts the samples that the model holds");
  const auto is_barred = [](const data::Ranges& bars, std::uint64_t number) {
    return number % kBarredEvery < kBarredRun && bars.Has(number);
  };
  for (std::uint64_t place = 0; place < passes * size; ++place) {
    World::Require((place < held.done.size() && held.done[place]) ||
                       is_barred(bars_[size].places, place) ||
                       is_barred(bars_[size].samples, order.SampleAt(place)),
                   "a pass is said to be done, and the model lacks one of its samples");
    World::Require((place < held.done.size() && held.done[place]) != set.skipped.Has(place),
                   "the ledger is wrong about which places were skipped");
  }
  most_passes_done_[size] = std::max(most_passes_done_[size], passes);
}

bool DataChecker::IsDone(std::uint64_t set) const {
  return std::ranges::any_of(positions_.sets(), [set](const data::SetPositions& each) {
    return each.spec.size() == set && each.PassesDone() == each.spec.passes();
  });
}

}  // namespace headwater::sim
