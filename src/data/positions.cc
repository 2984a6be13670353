#include "data/positions.h"

#include <algorithm>
#include <utility>

#include "data/fronts.h"
#include "data/joint_fronts.h"
#include "data/order.h"
#include "data/survey.h"

namespace headwater::data {
namespace {

// These two are for the part of a set that a restore can change.
proto::DataState::Set PlacesOf(const SetPositions& set) {
  proto::DataState::Set stored;
  *stored.mutable_free() = Encode(set.free);
  for (const auto& [region, places] : set.leases) {
    proto::DataLease& lease = *stored.add_leases();
    lease.set_region(region);
    *lease.mutable_places() = Encode(places);
  }
  *stored.mutable_skipped() = Encode(set.skipped);
  stored.set_repeats(set.repeats);
  *stored.mutable_failed() = Encode(set.failed);
  *stored.mutable_readings() = set.readings.State();
  return stored;
}

void TakePlaces(const proto::DataState::Set& stored, SetPositions& set) {
  set.free = Ranges(stored.free());
  set.leases.clear();
  for (const proto::DataLease& lease : stored.leases()) {
    Ranges places(lease.places());
    if (!places.empty()) set.leases[lease.region()] = std::move(places);
  }
  set.skipped = Ranges(stored.skipped());
  set.repeats = stored.repeats();
  set.failed = Ranges(stored.failed());
  set.readings = {};
  set.readings.Follow(stored.readings(), {});
}

}  // namespace

const Ranges& SetPositions::LeaseOf(std::uint32_t region) const {
  static const Ranges kNone;
  const auto lease = leases.find(region);
  return lease == leases.end() ? kNone : lease->second;
}

Ranges SetPositions::Done() const {
  Ranges done(Span{0, end()});
  done.Remove(free);
  done.Remove(skipped);
  done.Remove(failed);
  for (const auto& [region, lease] : leases) done.Remove(lease);
  return done;
}

std::uint64_t SetPositions::PassesOver() const {
  std::uint64_t first = free.empty() ? end() : free.begin()->first;
  for (const auto& [region, lease] : leases) first = std::min(first, lease.begin()->first);
  return first / spec.size();
}

std::uint64_t SetPositions::PassesDone() const {
  return std::min(PassesOver(), (failed.empty() ? end() : failed.begin()->first) / spec.size());
}

Ranges SetPositions::EndLease(std::uint32_t region, const Ranges& places) {
  Ranges ended = leases[region].Take(places);
  if (leases[region].empty()) leases.erase(region);
  return ended;
}

void Positions::Follow(const proto::Manifest& manifest, const OnDone& on_done) {
  const proto::DataEntry& entry = manifest.data();
  index_ = manifest.index();
  if (entry.has_whole()) Replace(entry.whole());
  if (entry.has_whole() || !entry.slice().empty()) whole_at_ = index_;
  for (const proto::DataState::Set& stored : entry.restored()) TakeRestored(stored);
  for (const proto::Judgement& judgement : manifest.judgements()) {
    for (const proto::DataDone& done : SplitFronts(judgement.samples())) {
      const Ranges places = Finish(judgement.delta().region(), done);
      if (on_done) on_done(judgement, done, places);
    }
  }
  for (const proto::DataSet& spec : entry.sets()) Declare(spec);
  for (const proto::DataBar& bar : entry.bars()) Bar(bar);
  for (const std::uint32_t set : entry.retried()) Retry(set);
  for (const proto::DataLease& lease : entry.failed()) Fail(lease);
  for (const proto::DataLease& lease : entry.returned()) Return(lease);
  for (const proto::DataLease& lease : entry.leased()) Lease(lease);
}

void Positions::Judge(proto::Judgement& judgement) {
  if (judgement.tally().trained().empty()) return;
  const std::uint32_t region = judgement.delta().region();
  const float discount = judgement.cutback().has_discount() ? judgement.cutback().discount() : 1;
  for (const proto::Trained& trained : judgement.tally().trained()) {
    const std::optional<std::uint32_t> number = NumberOf(trained.key());
    if (!number || !judgement.applied()) continue;
    const SetPositions& set = sets_[*number];
    const Ranges& lease = set.LeaseOf(region);
    Ranges left = lease;
    for (const proto::Trained::Part& part : trained.parts()) {
      if (part.is_whole()) left.Remove(Ranges(part.reading().places()));
    }
    const Ranges of_no_reading = left;
    Spans repeats;
    for (const Span& span : Decode(trained.places())) {
      const Ranges places(span);
      for (const Span& repeat : places.Without(left.Take(places))) Append(repeats, repeat);
    }
    Ranges finished = lease.Without(left);
    proto::DataDone notes;
    const Ranges again = set.readings.HoldBack(trained, discount, finished, lease, notes);
    // They stay in the lease, and this go is their repeat. For a reading, the next one is.
    finished.Remove(again);
    for (const Span& span : again.Within(of_no_reading)) Append(repeats, span);
    proto::DataDone& done = *judgement.add_samples() = CodeDone(lease, finished);
    done.MergeFrom(notes);
    done.set_set(*number);
    Ranges spent(Span{kOutside, kNoEnd});
    if (trained.parts_size() + trained.doubted_size() > 0) spent.Add(set.Done());
    for (const Span& span : set.readings.Judge(trained, spent, finished, done))
      Append(repeats, span);
    *done.mutable_repeats() = Encode(repeats);
    Finish(region, done);
  }
  *judgement.mutable_samples() = JoinFronts(judgement.samples());
  judgement.mutable_tally()->clear_trained();
}

Ranges Positions::Finish(std::uint32_t region, const proto::DataDone& done) {
  if (done.set() >= sets_.size()) return {};
  SetPositions& set = sets_[done.set()];
  set.repeats += CountOf(Decode(done.repeats()));
  Ranges finished = set.EndLease(region, ReadDone(set.LeaseOf(region), done));
  set.readings.Follow(done.readings(), finished);
  return finished;
}

bool Positions::Declare(const proto::DataSet& spec) {
  if (!CheckSet(spec).ok()) return false;
  if (!NumberOf(spec.key())) {
    if (sets_.size() >= kMostSets || Alike(spec) != nullptr || Rival(spec) != nullptr) return false;
    SetPositions added{.spec = spec};
    added.spec.set_passes(0);
    // A later phase may have the same rows as a set of its own.
    for (const SetPositions& other : sets_) {
      if (HaveSameRows(other.spec, spec)) added.barred_samples.Add(other.barred_samples);
    }
    numbers_.emplace(spec.key(), sets_.size());
    sets_.push_back(std::move(added));
  }
  SetPositions& set = sets_[numbers_.at(spec.key())];
  if (spec.passes() <= set.spec.passes() || spec.size() != set.spec.size() ||
      HaveOtherRows(spec, set.spec)) {
    return false;
  }
  const std::uint64_t first = set.end();
  set.spec.set_passes(spec.passes());
  set.free.Add(Span{first, set.end()});
  return true;
}

bool Positions::Bar(const proto::DataBar& bar) {
  if (bar.set() >= sets_.size()) return false;
  SetPositions& set = sets_[bar.set()];
  const std::uint64_t before = set.barred_places.count() + set.barred_samples.count();
  set.barred_samples.Add(Ranges(bar.samples()).Within(Span{0, set.spec.size()}));
  Ranges places(Span{0, set.end()});
  if (set.barred_samples.count() < set.spec.size()) places = places.Within(Ranges(bar.places()));
  set.barred_places.Add(places);
  set.skipped.Add(set.free.Take(places));
  for (auto& [region, lease] : set.leases) set.skipped.Add(lease.Take(places));
  std::erase_if(set.leases, [](const auto& lease) { return lease.second.empty(); });
  set.skipped.Add(set.failed.Take(places));
  if (set.barred_places.count() + set.barred_samples.count() == before) return false;
  const Order order(set.spec);
  for (const Span& span : Ranges(set.failed)) {
    for (std::uint64_t place = span.first; place < span.end; ++place) {
      if (set.barred_samples.Has(order.SampleAt(place)))
        set.skipped.Add(set.failed.Take(Ranges(Span{place, place + 1})));
    }
  }
  Retry(bar.set());  // The others may have failed only for being in a batch with those.
  return true;
}

bool Positions::Retry(std::uint32_t set) {
  if (set >= sets_.size() || sets_[set].failed.empty()) return false;
  sets_[set].free.Add(std::exchange(sets_[set].failed, {}));
  return true;
}

bool Positions::Fail(const proto::DataLease& lease) {
  if (lease.set() >= sets_.size()) return false;
  SetPositions& set = sets_[lease.set()];
  const Ranges places = set.EndLease(lease.region(), Ranges(lease.places()));
  set.failed.Add(places);
  return !places.empty();
}

bool Positions::Return(const proto::DataLease& lease) {
  if (lease.set() >= sets_.size()) return false;
  SetPositions& set = sets_[lease.set()];
  const Ranges places = set.EndLease(lease.region(), Ranges(lease.places()));
  set.free.Add(places);
  return !places.empty();
}

void Positions::Lease(const proto::DataLease& lease) {
  if (lease.set() >= sets_.size()) return;
  SetPositions& set = sets_[lease.set()];
  const Ranges places = set.free.Take(Ranges(lease.places()));
  if (!places.empty()) set.leases[lease.region()].Add(places);
}

Positions::Restored Positions::Restore(const Positions& then) {
  Restored changes;
  for (std::uint32_t number = 0; number < sets_.size(); ++number) {
    const SetPositions& set = sets_[number];
    SetPositions next{.free = Ranges(Span{0, set.end()})};
    if (number < then.sets_.size()) {
      next.repeats = then.sets_[number].repeats;
      next.readings = then.sets_[number].readings;
      next.free.Remove(then.sets_[number].Done());
    }
    for (const auto& [region, lease] : set.leases) next.leases[region] = next.free.Take(lease);
    proto::DataState::Set stored = PlacesOf(next);
    stored.set_number(number);
    const std::string before = PlacesOf(set).SerializeAsString();
    TakeRestored(stored);
    if (PlacesOf(set).SerializeAsString() != before) changes.Add(std::move(stored));
  }
  return changes;
}

void Positions::TakeRestored(const proto::DataState::Set& stored) {
  if (stored.number() >= sets_.size()) return;
  SetPositions& set = sets_[stored.number()];
  TakePlaces(stored, set);
  set.skipped = set.free.Take(set.barred_places);
}

proto::DataState Positions::State() const {
  proto::DataState state;
  for (const SetPositions& set : sets_) {
    proto::DataState::Set& stored = *state.add_sets() = PlacesOf(set);
    *stored.mutable_set() = set.spec;
    *stored.mutable_barred()->mutable_places() = Encode(set.barred_places);
    *stored.mutable_barred()->mutable_samples() = Encode(set.barred_samples);
  }
  return state;
}

void Positions::Replace(const proto::DataState& state) {
  sets_.clear();
  numbers_.clear();
  for (const proto::DataState::Set& stored : state.sets()) {
    if (!CheckSet(stored.set()).ok()) break;
    numbers_.emplace(stored.set().key(), sets_.size());
    sets_.push_back({.spec = stored.set(),
                     .barred_places = Ranges(stored.barred().places()),
                     .barred_samples = Ranges(stored.barred().samples())});
    TakePlaces(stored, sets_.back());
  }
}

std::optional<std::uint32_t> Positions::NumberOf(std::uint64_t key) const {
  const auto number = numbers_.find(key);
  return number == numbers_.end() ? std::nullopt : std::optional(number->second);
}

const proto::DataSet* Positions::Alike(const proto::DataSet& spec) const {
  const auto found = std::ranges::find_if(
      sets_, [&spec](const SetPositions& set) { return AreAlike(set.spec, spec); });
  return found == sets_.end() ? nullptr : &found->spec;
}

const proto::DataSet* Positions::Rival(const proto::DataSet& spec) const {
  const auto found = std::ranges::find_if(
      sets_, [&spec](const SetPositions& set) { return IsRival(spec, set.spec); });
  return found == sets_.end() ? nullptr : &found->spec;
}

}  // namespace headwater::data
