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

void Add(const Trained& more, Trained& trained) {
  for (const auto& [key, spans] : more) Join(spans, trained[key]);
}

void Add(const proto::Trained& more, Trained& trained) {
  Join(Decode(more.places()), trained[more.key()]);
}

google::protobuf::RepeatedPtrField<proto::Trained> Encode(const Trained& trained) {
  google::protobuf::RepeatedPtrField<proto::Trained> coded;
  for (const auto& [key, spans] : trained) {
    proto::Trained& set = *coded.Add();
    set.set_key(key);
    *set.mutable_places() = Encode(spans);
  }
  return coded;
}

}  // namespace headwater::data
