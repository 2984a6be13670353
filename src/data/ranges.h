// Sets of places or samples, as ranges, and their form in messages.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/fields.h"

namespace headwater::data {

// Nothing is numbered this high.
inline constexpr std::uint64_t kNoEnd = std::uint64_t{1} << 62;

struct Span {
  std::uint64_t first = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t count() const { return end - first; }
  bool operator==(const Span&) const = default;
  friend HW_FIELDS(Span, a, b);
};

// In any order, and they may overlap.
using Spans = std::vector<Span>;
using Coded = google::protobuf::RepeatedField<std::int64_t>;

[[nodiscard]] std::uint64_t CountOf(std::span<const Span> spans);
// Lengthens the last one if it can.
void Append(Spans& spans, Span span);
[[nodiscard]] Coded Encode(std::span<const Span> spans);
// It ends before the first range that is empty or out of bounds.
[[nodiscard]] Spans Decode(const Coded& coded);

// Its spans ascend, and no two touch.
class Ranges {
 public:
  Ranges() = default;
  explicit Ranges(Span span) { Add(span); }
  explicit Ranges(Spans spans);
  explicit Ranges(const Coded& coded) : Ranges(Decode(coded)) {}

  void Add(Span span);
  void Add(const Ranges& other);
  void Remove(Span span);
  void Remove(const Ranges& other);
  // These remove so many, or all if there are fewer, and return them.
  Ranges TakeLowest(std::uint64_t count);
  Ranges TakeHighest(std::uint64_t count);
  // Removes and returns what it has of `other`.
  Ranges Take(const Ranges& other);

  [[nodiscard]] Ranges Within(Span span) const;
  [[nodiscard]] Ranges Within(const Ranges& other) const;
  [[nodiscard]] Ranges Without(const Ranges& other) const;
  [[nodiscard]] bool Has(std::uint64_t number) const;

  [[nodiscard]] std::uint64_t count() const { return CountOf(spans_); }
  [[nodiscard]] bool empty() const { return spans_.empty(); }
  [[nodiscard]] std::size_t size() const { return spans_.size(); }
  [[nodiscard]] Spans::const_iterator begin() const { return spans_.begin(); }
  [[nodiscard]] Spans::const_iterator end() const { return spans_.end(); }
  bool operator==(const Ranges&) const = default;

 private:
  void AppendWithin(Span span, Spans& out) const;

  Spans spans_;

  friend HW_FIELDS(Ranges, a);
};

}  // namespace headwater::data
