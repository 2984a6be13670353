#include "base/share.h"

#include "base/check.h"
#include "base/digest.h"

namespace headwater {
namespace {

std::uint64_t Hash(std::uint64_t offset) {
  return DigestOf(std::as_bytes(std::span(&offset, 1))).low;
}

}  // namespace

Share::Share(std::initializer_list<Range> ranges) {
  for (const Range& range : ranges) Append(range);
}

void Share::Append(const Range& range) {
  if (range.count == 0) return;
  HW_CHECK(range.first >= end());
  // Where one range ends and another begins, the terms cancel.
  checksum_ += Hash(range.end()) - Hash(range.first);
  if (!empty()) {
    StridedRange& last = parts_.back();
    if (last.times == 1 && last.end() == range.first) {
      last.count += range.count;
      return;
    }
    if (last.times == 1) last.stride = range.first - last.first;
    if (last.count == range.count && range.first == last.first + last.times * last.stride) {
      ++last.times;
      return;
    }
  }
  parts_.push_back({range.first, range.count});
}

Share Share::Within(const Range& bounds) const {
  Share part;
  ForEach([&](const Range& range) { part.Append(range); }, bounds);
  return part;
}

}  // namespace headwater
