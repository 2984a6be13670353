#include "data/readings.h"

#include "data/trained.h"

namespace headwater::data {
namespace {

// Sites give their readings odd numbers.
constexpr std::uint64_t kDoubted = 0;
constexpr std::uint64_t kHeldBack = 2;
constexpr std::uint64_t kHasFaintPart = 4;  // In the reading that goes on.

// Two discounts whose product is exactly a half may each be rounded down.
constexpr float kLeastDiscount = 0.5F - 1e-6F;

Ranges FaintIn(const proto::Trained& trained, float discount) {
  if (discount < kLeastDiscount) return Touched(trained);
  Ranges faint;
  for (const proto::Trained::Discounted& each : trained.discounted()) {
    if (discount * each.discount() < kLeastDiscount) faint.Add(Ranges(each.places()));
  }
  return faint;
}

void Put(std::uint64_t id, const Ranges& places, Readings::Stored& stored) {
  proto::DataReading& reading = *stored.Add();
  reading.set_id(id);
  *reading.mutable_places() = Encode(places);
}

}  // namespace

Spans Readings::Judge(const proto::Trained& trained, const Ranges& spent, const Ranges& finished,
                      proto::DataDone& done) const {
  Spans all;
  for (const auto& [id, places] : places_) {
    if (id != kHeldBack && id != kHasFaintPart) all.insert(all.end(), places.begin(), places.end());
  }
  Ranges begun(std::move(all));
  Spans repeats;
  const auto begin = [&](const Ranges& places) {
    for (const Span& span : places.Without(places.Without(spent).Without(begun)))
      Append(repeats, span);
    begun.Add(places);
  };
  const auto replace = [&](std::uint64_t id, const Ranges& places) {
    const Ranges open = places.Without(finished);
    if (open != Of(id).Without(finished)) Put(id, open, *done.mutable_readings());
  };

  Ranges parts;
  for (const proto::Trained::Part& part : trained.parts()) {
    const std::uint64_t id = part.reading().id();
    const Ranges places(part.reading().places());
    if (part.is_in_work()) {
      parts.Add(places);
      if (!places_.contains(id)) begin(places);
    }
    // A reading that goes on stays known, so that it counts only once.
    replace(id, part.is_whole() ? places.Without(spent) : places);
  }
  for (const Span& span : Decode(trained.doubted())) begin(Ranges(span));
  const Ranges doubted(trained.doubted());
  Ranges all_doubted = Of(kDoubted);
  all_doubted.Add(doubted.Without(spent));
  replace(kDoubted, all_doubted);

  const Ranges whole(trained.places());
  for (const Span& span : whole.Within(finished).Within(begun)) Append(repeats, span);
  *done.mutable_parts() = Encode(parts.Without(finished));
  *done.mutable_doubted() = Encode(doubted.Without(finished));
  *done.mutable_earlier() = Encode(finished.Without(whole).Without(parts).Without(doubted));
  return repeats;
}

Ranges Readings::HoldBack(const proto::Trained& trained, float discount, const Ranges& finishing,
                          const Ranges& lease, proto::DataDone& done) const {
  Ranges faint = Of(kHasFaintPart).Without(Ranges(trained.places()));
  for (const proto::Trained::Part& part : trained.parts()) {
    if (part.is_in_work() && !places_.contains(part.reading().id()))
      faint.Remove(Ranges(part.reading().places()));
  }
  faint.Add(FaintIn(trained, discount).Within(lease));
  Ranges held_back = Of(kHeldBack);
  faint.Remove(held_back);
  Ranges again = faint.Take(finishing);
  held_back.Add(again);
  if (!again.empty()) Put(kHeldBack, held_back, *done.mutable_readings());
  if (faint != Of(kHasFaintPart)) Put(kHasFaintPart, faint, *done.mutable_readings());
  return again;
}

void Readings::Follow(const Stored& changes, const Ranges& finished) {
  for (const proto::DataReading& each : changes) places_[each.id()] = Ranges(each.places());
  for (auto& [id, places] : places_) places.Remove(finished);
  std::erase_if(places_, [](const auto& each) { return each.second.empty(); });
}

Readings::Stored Readings::State() const {
  Stored stored;
  for (const auto& [id, places] : places_) Put(id, places, stored);
  return stored;
}

Ranges Readings::Of(std::uint64_t reading) const {
  const auto found = places_.find(reading);
  return found == places_.end() ? Ranges() : found->second;
}

}  // namespace headwater::data
