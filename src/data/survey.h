// Tells whether two sites have the same data, copies that differ, or unrelated data.
#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "proto/data.pb.h"

namespace headwater::data {

inline constexpr std::size_t kMostMarks = 32;
inline constexpr std::size_t kSurveySums = 4;

// Reads rows in their order. Runs store the result, so what goes into it must never change.
class Surveyor {
 public:
  // Rounding is judged against each float's own size, but at least against `unit`.
  explicit Surveyor(double unit) : unit_(unit) {}

  // Each adds a field to the row.
  void Add(std::span<const std::int64_t> numbers);
  void Add(std::span<const double> numbers);
  void Add(ByteView bytes);
  void EndRow();

  // How much it has read, in numbers. A row counts for some more, since it takes time too.
  [[nodiscard]] std::uint64_t amount() const { return amount_; }
  // `is_whole` is whether it has had all of the set's rows.
  [[nodiscard]] proto::DataSurvey Finish(bool is_whole) const;

 private:
  // The last numbers of one field, across the ends of rows.
  struct Window {
    std::deque<std::uint64_t> numbers;
    std::uint64_t hash = 0;
  };

  Window& BeginField(std::size_t size);
  void Slide(Window& window, std::uint64_t number);
  void AddExact(std::uint64_t number);

  double unit_;
  std::uint64_t amount_ = 0;
  std::uint64_t digest_ = 0;
  std::uint64_t floats_ = 0;
  std::vector<double> sums_ = std::vector<double>(kSurveySums);
  std::uint64_t row_ = 0;
  std::size_t field_ = 0;
  std::vector<Window> windows_;
  std::set<std::uint32_t> rows_;
  std::set<std::uint32_t> stretches_;
};

// `content` may be the set's name.
[[nodiscard]] std::uint64_t KeyOf(std::string_view content, std::uint64_t size);

// Whether both were read to the same extent, and are the same but for rounding.
[[nodiscard]] bool HaveSameRows(const proto::DataSet& one, const proto::DataSet& other);
// Whether both were read to the same extent, and differ.
[[nodiscard]] bool HaveOtherRows(const proto::DataSet& one, const proto::DataSet& other);
// Whether a new set may be a copy of one with another key, so that a run with both would train
// samples twice. Sets with different names never are.
[[nodiscard]] bool IsRival(const proto::DataSet& added, const proto::DataSet& known);
// What a site hears whose set is a rival of the run's, or has its key and other rows.
[[nodiscard]] std::string RefusalOfCopy(const proto::DataSet& own, const proto::DataSet& runs);

}  // namespace headwater::data
