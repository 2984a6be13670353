#include "data/ranges.h"

#include <algorithm>
#include <utility>

namespace headwater::data {

std::uint64_t CountOf(std::span<const Span> spans) {
  std::uint64_t count = 0;
  for (const Span& span : spans) count += span.count();
  return count;
}

void Append(Spans& spans, Span span) {
  if (!spans.empty() && spans.back().end == span.first) {
    spans.back().end = span.end;
  } else {
    spans.push_back(span);
  }
}

Coded Encode(std::span<const Span> spans) {
  Coded coded;
  std::uint64_t end = 0;
  for (const Span& span : spans) {
    coded.Add(static_cast<std::int64_t>(span.first - end));
    coded.Add(static_cast<std::int64_t>(span.count()));
    end = span.end;
  }
  return coded;
}

Spans Decode(const Coded& coded) {
  Spans spans;
  std::uint64_t end = 0;
  for (int at = 0; at + 1 < coded.size(); at += 2) {
    const std::uint64_t first = end + static_cast<std::uint64_t>(coded[at]);
    const auto count = static_cast<std::uint64_t>(coded[at + 1]);
    if (first >= kNoEnd || count == 0 || count > kNoEnd - first) break;
    end = first + count;
    spans.push_back({first, end});
  }
  return spans;
}

Ranges::Ranges(Spans spans) {
  std::ranges::sort(spans, {}, &Span::first);
  for (const Span& span : spans) Add(span);
}

void Ranges::Add(Span span) {
  if (span.first >= span.end) return;
  const auto from = std::ranges::lower_bound(spans_, span.first, {}, &Span::end);
  const auto to = std::ranges::upper_bound(spans_, span.end, {}, &Span::first);
  if (from == to) {
    spans_.insert(from, span);
    return;
  }
  *from = {std::min(span.first, from->first), std::max(span.end, std::prev(to)->end)};
  spans_.erase(std::next(from), to);
}

void Ranges::Add(const Ranges& other) {
  constexpr std::size_t kMostInsertions = 32;
  // Each insertion moves all later spans.
  if (other.size() > kMostInsertions) {
    Spans all;
    std::ranges::merge(spans_, other, std::back_inserter(all), {}, &Span::first, &Span::first);
    spans_.clear();
    for (const Span& span : all) {
      if (spans_.empty() || span.first > spans_.back().end) spans_.push_back(span);
      spans_.back().end = std::max(spans_.back().end, span.end);
    }
    return;
  }
  for (const Span& span : other) Add(span);
}

void Ranges::Remove(Span span) {
  if (span.first >= span.end) return;
  auto from = std::ranges::upper_bound(spans_, span.first, {}, &Span::end);
  auto to = std::ranges::lower_bound(spans_, span.end, {}, &Span::first);
  if (from == to) return;
  if (from->first < span.first && from->end > span.end) {
    const Span before{from->first, span.first};
    from->first = span.end;
    spans_.insert(from, before);
    return;
  }
  if (from->first < span.first) (from++)->end = span.first;
  if (from != to && std::prev(to)->end > span.end) (--to)->first = span.end;
  spans_.erase(from, to);
}

void Ranges::Remove(const Ranges& other) {
  for (const Span& span : other) Remove(span);
}

Ranges Ranges::TakeLowest(std::uint64_t count) {
  for (const Span& span : spans_) {
    if (span.count() >= count) return Take(Ranges(Span{0, span.first + count}));
    count -= span.count();
  }
  return std::exchange(*this, {});
}

Ranges Ranges::TakeHighest(std::uint64_t count) {
  const std::uint64_t all = this->count();
  Ranges lowest = TakeLowest(all - std::min(all, count));
  return std::exchange(*this, std::move(lowest));
}

Ranges Ranges::Take(const Ranges& other) {
  Ranges taken = Within(other);
  Remove(taken);
  return taken;
}

void Ranges::AppendWithin(Span span, Spans& out) const {
  if (span.first >= span.end) return;
  for (auto own = std::ranges::upper_bound(spans_, span.first, {}, &Span::end);
       own != spans_.end() && own->first < span.end; ++own) {
    out.push_back({std::max(own->first, span.first), std::min(own->end, span.end)});
  }
}

Ranges Ranges::Within(Span span) const {
  Ranges both;
  AppendWithin(span, both.spans_);
  return both;
}

Ranges Ranges::Within(const Ranges& other) const {
  const bool is_shorter = size() < other.size();
  Ranges both;
  for (const Span& span : is_shorter ? *this : other) {
    (is_shorter ? other : *this).AppendWithin(span, both.spans_);
  }
  return both;
}

Ranges Ranges::Without(const Ranges& other) const {
  Ranges rest = *this;
  rest.Take(other);
  return rest;
}

bool Ranges::Has(std::uint64_t number) const {
  const auto span = std::ranges::upper_bound(spans_, number, {}, &Span::end);
  return span != spans_.end() && span->first <= number;
}

}  // namespace headwater::data
