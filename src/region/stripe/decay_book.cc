#include "region/stripe/decay_book.h"

#include <algorithm>
#include <cmath>

#include "numeric/kernels.h"

namespace headwater::regional {
namespace {

// This leaves less of a weight than fp32's rounding does.
constexpr double kMostInARound = 17;

double SumFor(float share) { return std::min(kMostInARound, -std::log1p(-double{share})); }

// What that much decay leaves of work that came evenly meanwhile.
double LeftOfWork(double sum) { return sum > 0 ? -std::expm1(-sum) / sum : 1; }

}  // namespace

void DecayBook::Reset(const Layout& layout) {
  const std::scoped_lock lock(mutex_);
  tensors_.clear();
  for (std::size_t at = 0; at < layout.tensors().size(); ++at)
    tensors_.push_back({layout.tensor(at)});
}

std::vector<float> DecayBook::Take(std::span<const float> reported, float expected_gain) {
  const std::scoped_lock lock(mutex_);
  std::vector<float> taken;
  for (std::size_t at = 0; at < std::min(reported.size(), tensors_.size()); ++at) {
    taken.push_back(reported[at] / expected_gain);
    tensors_[at].reported += SumFor(reported[at]);
    tensors_[at].taken += SumFor(taken.back());
  }
  return taken;
}

// The weights began at R - A. The rest of R is work.
std::vector<DecayBook::Correction> DecayBook::CorrectionsFor(float gain) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Correction> corrections;
  for (const auto& [values, reported, taken] : tensors_) {
    const double due = reported / gain;
    if (due == taken || values.count == 0) continue;
    const double of_work = LeftOfWork(due) / LeftOfWork(taken);
    const double of_start = std::expm1(-due) - of_work * std::exp(-taken);
    corrections.push_back(
        {values, static_cast<float>(-of_start), static_cast<float>(of_work + of_start)});
  }
  std::ranges::sort(corrections, {}, [](const Correction& each) { return each.values.first; });
  return corrections;
}

void DecayBook::Clear() {
  const std::scoped_lock lock(mutex_);
  for (Tensor& tensor : tensors_) tensor = {tensor.values};
}

void DecayBook::Follow(std::uint64_t sealed_sequence) {
  const std::scoped_lock lock(mutex_);
  if (sealed_sequence <= sealed_sequence_) return;
  sealed_sequence_ = sealed_sequence;
  for (Tensor& tensor : tensors_) tensor = {tensor.values};
}

void Correct(std::span<const DecayBook::Correction> corrections, std::uint64_t first,
             std::span<float> progress, std::span<const float> regional) {
  const std::uint64_t end = first + progress.size();
  const auto is_before = [first](const auto& each) { return each.values.end() <= first; };
  for (auto each = std::ranges::partition_point(corrections, is_before);
       each != corrections.end() && each->values.first < end; ++each) {
    const std::uint64_t from = std::max(first, each->values.first);
    const Range part{from - first, std::min(end, each->values.end()) - from};
    Scale(each->of_progress, part.Of(progress));
    AddScaled(part.Of(regional), each->of_regional, part.Of(progress));
  }
}

}  // namespace headwater::regional
