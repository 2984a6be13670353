#include "data/trained.h"

#include <algorithm>

namespace headwater::data {
namespace {

// Kept in order of their ends, so that each site's updates join up into one span.
void Join(const Spans& more, Spans& spans) {
  for (Span span : more) {
    const auto before = std::ranges::lower_bound(spans, span.first, {}, &Span::end);
    if (before != spans.end() && before->end == span.first) {
      span.first = before->first;
      spans.erase(before);
    }
    spans.insert(std::ranges::upper_bound(spans, span.end, {}, &Span::end), span);
  }
}

}  // namespace

void Add(const Places& more, Places& places) {
  for (const auto& [key, spans] : more) Join(spans, places[key]);
}

void Add(const proto::Trained& more, Trained& trained) {
  Join(Decode(more.places()), trained.places[more.key()]);
  if (!more.doubted().empty()) Join(Decode(more.doubted()), trained.doubted[more.key()]);
  for (const proto::Trained::Part& coded : more.parts()) {
    Trained::Part& part = trained.parts[more.key()][coded.reading().id()];
    part.places = Ranges(coded.reading().places());
    part.is_in_work |= coded.is_in_work();
    part.is_whole |= coded.is_whole();
  }
}

void NoteDiscount(const proto::Trained& added, float discount, Trained& trained) {
  trained.discounted[added.key()][discount].Add(Touched(added));
}

Ranges Touched(const proto::Trained& trained) {
  Ranges places(trained.places());
  for (const proto::Trained::Part& part : trained.parts()) {
    if (part.is_in_work()) places.Add(Ranges(part.reading().places()));
  }
  return places;
}

Places Finished(const Trained& trained) {
  Places places = trained.places;
  for (const auto& [key, parts] : trained.parts) {
    for (const auto& [reading, part] : parts) {
      if (part.is_whole) Join({part.places.begin(), part.places.end()}, places[key]);
    }
  }
  return places;
}

google::protobuf::RepeatedPtrField<proto::Trained> Encode(const Trained& trained) {
  std::map<std::uint64_t, proto::Trained> sets;
  for (const auto& [key, spans] : trained.places) *sets[key].mutable_places() = Encode(spans);
  for (const auto& [key, spans] : trained.doubted) *sets[key].mutable_doubted() = Encode(spans);
  for (const auto& [key, parts] : trained.parts) {
    for (const auto& [reading, part] : parts) {
      proto::Trained::Part& coded = *sets[key].add_parts();
      coded.mutable_reading()->set_id(reading);
      *coded.mutable_reading()->mutable_places() = Encode(part.places);
      coded.set_is_in_work(part.is_in_work);
      coded.set_is_whole(part.is_whole);
    }
  }
  for (const auto& [key, by_discount] : trained.discounted) {
    for (const auto& [discount, places] : by_discount) {
      proto::Trained::Discounted& coded = *sets[key].add_discounted();
      coded.set_discount(discount);
      *coded.mutable_places() = Encode(places);
    }
  }
  google::protobuf::RepeatedPtrField<proto::Trained> coded;
  for (auto& [key, set] : sets) {
    set.set_key(key);
    coded.Add(std::move(set));
  }
  return coded;
}

}  // namespace headwater::data
