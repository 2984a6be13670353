#include "data/fronts.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

namespace headwater::data {
namespace {

constexpr std::uint32_t kWidest = 62;

Counts Trimmed(Counts counts) {
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  return counts;
}

// Fronts that are no multiple of the unit are listed in full.
proto::DataDone CodeIn(std::uint64_t unit, const Spans& fronts, Ranges others) {
  Counts counts;
  for (const Span& front : fronts) {
    counts.push_back(front.count() % unit == 0 ? front.count() / unit : 0);
    if (counts.back() > 0) others.Remove(front);
  }
  proto::DataDone done;
  *done.mutable_others() = Encode(others);
  PutFronts(Trimmed(std::move(counts)), unit, done);
  return done;
}

Counts FrontsOf(const proto::DataDone& done) {
  const std::uint32_t width = done.width();
  Counts counts(width == 0 || width > kWidest ? 0 : 8 * done.fronts().size() / width);
  for (std::size_t bit = 0; bit < counts.size() * width; ++bit) {
    const std::uint64_t byte = static_cast<std::uint8_t>(done.fronts()[bit / 8]);
    counts[bit / width] |= ((byte >> (bit % 8)) & 1U) << (bit % width);
  }
  for (std::uint64_t& count : counts) count *= done.unit();
  return Trimmed(std::move(counts));
}

}  // namespace

void PutFronts(const Counts& counts, std::uint64_t unit, proto::DataDone& done) {
  if (counts.empty()) return;
  const auto width = static_cast<std::uint32_t>(std::bit_width(std::ranges::max(counts)));
  std::vector<std::uint8_t> bytes((counts.size() * width + 7) / 8);
  for (std::size_t bit = 0; bit < counts.size() * width; ++bit) {
    bytes[bit / 8] |= ((counts[bit / width] >> (bit % width)) & 1U) << (bit % 8);
  }
  done.set_unit(unit);
  done.set_width(width);
  done.set_fronts(bytes.data(), bytes.size());
}

Counts TakeFronts(proto::DataDone& done) {
  Counts fronts = FrontsOf(done);
  done.clear_unit();
  done.clear_width();
  done.clear_fronts();
  return fronts;
}

proto::DataDone CodeDone(const Ranges& lease, const Ranges& done) {
  Spans fronts;
  std::uint64_t common = 0;
  for (const Span& span : lease) {
    const auto front = std::ranges::lower_bound(done, span.first, {}, &Span::first);
    fronts.push_back(front != done.end() && front->first == span.first ? *front : Span());
    common = std::gcd(common, fronts.back().count());
  }
  proto::DataDone best = CodeIn(std::max<std::uint64_t>(1, common), fronts, done);
  // One odd count spoils that divisor, so those that neighbours often share are tried too.
  std::map<std::uint64_t, std::size_t> shared;
  for (std::size_t at = 1; at < fronts.size(); ++at) {
    ++shared[std::gcd(fronts[at - 1].count(), fronts[at].count())];
  }
  for (const auto& [unit, pairs] : shared) {
    if (unit <= common || 8 * pairs < fronts.size()) continue;
    proto::DataDone other = CodeIn(unit, fronts, done);
    if (other.ByteSizeLong() < best.ByteSizeLong()) best = std::move(other);
  }
  return best;
}

Ranges ReadDone(const Ranges& lease, const proto::DataDone& done) {
  Ranges places;
  auto span = lease.begin();
  for (const std::uint64_t front : FrontsOf(done)) {
    if (span == lease.end()) break;
    places.Add(Span{span->first, span->first + std::min(span->count(), front)});
    ++span;
  }
  places.Add(lease.Within(Ranges(done.others())));
  return places;
}

}  // namespace headwater::data
