#include "data/survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/digest.h"
#include "data/order.h"

namespace headwater::data {
namespace {

constexpr std::size_t kStretch = 16;
// Unrelated masks and flags share all their stretches, since there are so few.
constexpr std::ptrdiff_t kLeastDistinct = 8;
constexpr std::uint64_t kRowAmount = 64;
// The relative error that rounding may have on average.
constexpr double kRounding = 2e-5;

using Marks = google::protobuf::RepeatedField<std::uint32_t>;

std::uint32_t MarkOf(std::uint64_t hash) { return static_cast<std::uint32_t>(Mix(hash)); }

bool IsAmongLeast(std::uint32_t mark, const std::set<std::uint32_t>& marks) {
  return marks.size() < kMostMarks || mark < *marks.rbegin();
}

void Keep(std::uint32_t mark, std::set<std::uint32_t>& marks) {
  marks.insert(mark);
  if (marks.size() > kMostMarks) marks.erase(*marks.rbegin());
}

// The least marks of both together are a fair sample of all that either has.
bool ShareMost(const Marks& one, const Marks& other) {
  std::set<std::uint32_t> sample;
  for (const Marks* marks : {&one, &other}) {
    for (const std::uint32_t mark : *marks) Keep(mark, sample);
  }
  const auto shared = std::ranges::count_if(sample, [&](std::uint32_t mark) {
    return std::ranges::count(one, mark) > 0 && std::ranges::count(other, mark) > 0;
  });
  return 2 * shared > std::ssize(sample);
}

bool IsKnownByName(const proto::DataSet& set) { return set.key() == KeyOf(set.name(), set.size()); }

bool WereRead(const proto::DataSet& one, const proto::DataSet& other) {
  return one.survey().digest() != 0 && other.survey().digest() != 0 &&
         one.survey().is_whole() == other.survey().is_whole();
}

// Its content is neither the user's word nor known in full.
bool IsSampled(const proto::DataSet& set) {
  return !set.survey().is_whole() && (set.survey().digest() != 0 || set.outline() != 0);
}

}  // namespace

void Surveyor::Add(std::span<const std::int64_t> numbers) {
  Window& window = BeginField(numbers.size());
  for (const std::int64_t number : numbers) {
    Slide(window, static_cast<std::uint64_t>(number));
    AddExact(static_cast<std::uint64_t>(number));
  }
}

void Surveyor::Add(std::span<const double> numbers) {
  Window& window = BeginField(numbers.size());
  for (const double number : numbers) {
    const auto bits = std::isnan(number) ? 1 : std::bit_cast<std::uint64_t>(number);
    Slide(window, bits);
    const std::uint64_t signs = Mix(++floats_);
    const double scaled = std::asinh(number / unit_);
    if (!std::isfinite(scaled)) {
      AddExact(signs ^ (std::isfinite(number) ? 0 : bits));
      continue;
    }
    for (std::size_t at = 0; at < kSurveySums; ++at)
      sums_[at] += scaled * (2 * static_cast<double>((signs >> at) & 1U) - 1);
  }
}

void Surveyor::Add(ByteView bytes) {
  BeginField(bytes.size() / sizeof(std::uint64_t));
  const std::uint64_t digest = DigestOf(bytes).low;
  row_ = Mix(row_ ^ digest);
  AddExact(digest);
}

void Surveyor::EndRow() {
  if (const std::uint32_t mark = MarkOf(row_); IsAmongLeast(mark, rows_)) Keep(mark, rows_);
  AddExact(field_);
  row_ = field_ = 0;
  amount_ += kRowAmount;
}

Surveyor::Window& Surveyor::BeginField(std::size_t size) {
  amount_ += size;
  AddExact(size);
  if (field_ == windows_.size()) windows_.emplace_back();
  return windows_[field_++];
}

void Surveyor::Slide(Window& window, std::uint64_t number) {
  const std::uint64_t mixed = Mix(number);
  row_ = Mix(row_ ^ mixed);
  window.numbers.push_back(mixed);
  window.hash = std::rotl(window.hash, 1) ^ mixed;
  if (window.numbers.size() <= kStretch) return;
  window.hash ^= std::rotl(window.numbers.front(), kStretch);
  window.numbers.pop_front();
  const std::uint32_t mark = MarkOf(window.hash);
  if (!IsAmongLeast(mark, stretches_)) return;
  std::array<std::uint64_t, kStretch> sorted{};
  std::ranges::partial_sort_copy(window.numbers, sorted);
  const auto distinct = std::unique(sorted.begin(), sorted.end()) - sorted.begin();
  if (distinct >= kLeastDistinct) Keep(mark, stretches_);
}

void Surveyor::AddExact(std::uint64_t number) { digest_ = Mix(digest_ ^ number); }

proto::DataSurvey Surveyor::Finish(bool is_whole) const {
  proto::DataSurvey survey;
  survey.set_digest(digest_ | 1U);
  survey.set_is_whole(is_whole);
  if (floats_ > 0) {
    for (const double sum : sums_)
      survey.add_sums(sum / kRounding / std::sqrt(static_cast<double>(floats_)));
  }
  survey.mutable_rows()->Add(rows_.begin(), rows_.end());
  survey.mutable_stretches()->Add(stretches_.begin(), stretches_.end());
  return survey;
}

std::uint64_t KeyOf(std::string_view content, std::uint64_t size) {
  return SeedOf({DigestOf(AsBytes(content)).low, size});
}

bool HaveSameRows(const proto::DataSet& one, const proto::DataSet& other) {
  return WereRead(one, other) && one.size() == other.size() &&
         one.survey().digest() == other.survey().digest() &&
         AreNear(one.survey().sums(), other.survey().sums());
}

bool HaveOtherRows(const proto::DataSet& one, const proto::DataSet& other) {
  return WereRead(one, other) && !HaveSameRows(one, other);
}

bool IsRival(const proto::DataSet& added, const proto::DataSet& known) {
  const proto::DataSurvey& own = added.survey();
  const proto::DataSurvey& theirs = known.survey();
  if (!added.has_survey() || own.is_apart() || theirs.is_apart() || added.name() != known.name())
    return false;
  if (IsKnownByName(added) && IsKnownByName(known)) return true;
  if (IsSampled(added) || IsSampled(known)) return true;
  if (ShareMost(own.rows(), theirs.rows()) || ShareMost(own.stretches(), theirs.stretches()))
    return true;
  return added.size() == known.size() && !(own.is_whole() && theirs.is_whole());
}

std::string RefusalOfCopy(const proto::DataSet& own, const proto::DataSet& runs) {
  const std::string refusal = fmt::format(
      "the run has a data set {:?} of {} samples, and this site's {} may be another copy: in "
      "another order, packed in another way, or with some rows changed. So some data would be "
      "trained twice. Build the set as the other sites do, with the same seeds, types, num_proc "
      "and names of files. If it is other data, give it a name of its own, as in "
      "headwater.Data(\"mine\", {}), which is data= for a Trainer",
      runs.name(), runs.size(), own.size(), own.size());
  return own.key() == runs.key() && IsKnownByName(own)
             ? refusal + ". If its rows only hold this site's own paths, add check=False"
             : refusal;
}

}  // namespace headwater::data
