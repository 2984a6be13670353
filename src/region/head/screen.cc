#include "region/head/screen.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/dtypes.h"
#include "base/limits.h"
#include "base/median.h"
#include "base/spoiled.h"
#include "work/size_limit.h"

namespace headwater::regional {
namespace {

// Learning rates of honest sites differ by far less than this.
constexpr double kTimesUsual = 100;
// These hold with no peers and no history too: in the first round, or when all sites are broken.
constexpr double kTimesWeights = 1000;
// For all of the values that an update writes to buffers.
constexpr double kLargestBuffers = 1e14;

// Sites that made more steps have larger updates.
double PerStep(const UpdateSize& update) {
  return update.parameters / static_cast<double>(std::max<std::uint64_t>(1, update.steps));
}

// An update holds what the codes of a lost one left out, so it is judged by the larger of the two.
double Largest(const UpdateSize& update) { return std::max(PerStep(update), update.inherited); }

std::string Huge(const UpdateSize& update) {
  const bool is_own = PerStep(update) >= update.inherited;
  return fmt::format("{}: {:.3g} a step",
                     is_own ? kIsHuge : "it was trained on top of a lost update that was huge",
                     Largest(update));
}

// A counter, as of tokens or nanoseconds, may have any value of its type.
double BeyondCounters(double length, const Layout& layout) {
  if (length <= kLargestBuffers) return length;
  double counters = 0;
  for (std::size_t index = 0; index < layout.tensors().size(); ++index) {
    const TensorSpec& tensor = layout.tensors()[index];
    if (tensor.buffer && IsInt64(tensor.dtype)) {
      counters += static_cast<double>(layout.tensor(index).count);
    }
  }
  return std::max(0.0, length - 0x1p64 * std::sqrt(counters));
}

}  // namespace

UpdateSize SizeOf(const SiteUpdate& update) {
  const auto root_mean = [](double squares, std::uint64_t count) {
    return count == 0 ? 0 : std::sqrt(squares / static_cast<double>(count));
  };
  const Layout& layout = *update.layout;
  return {update.squares.finite,
          root_mean(update.squares.parameters, layout.parameter_values()),
          BeyondCounters(std::sqrt(update.squares.buffers), layout),
          update.steps,
          root_mean(update.usual_squares, layout.parameter_values()),
          root_mean(update.inherited_squares, layout.parameter_values())};
}

std::string ScreenWeights(const UpdateSize& weights) {
  if (!weights.finite) return "its weights hold values that are not finite (NaN or Inf)";
  if (weights.parameters <= kLargestWeight) return {};
  return fmt::format("its weights are huge: their root mean square is {:.3g}, and the limit {:.3g}",
                     weights.parameters, kLargestWeight);
}

std::vector<std::string> Screen::Judge(std::span<const UpdateSize> updates) {
  if (history_.empty()) Recall(updates);
  std::vector<std::string> refusals;
  std::vector<double> peers;
  for (const UpdateSize& update : updates) {
    refusals.push_back(CheckAlone(update));
    if (refusals.back().empty() && update.parameters > 0) peers.push_back(PerStep(update));
  }
  const double usual = Usual(std::move(peers));
  std::vector<double> passed;
  for (std::size_t index = 0; index < updates.size(); ++index) {
    if (!refusals[index].empty()) continue;
    const double size = Largest(updates[index]);
    // A refusal is for ever, as refused work never becomes the usual. So it is only for steps that
    // no schedule has: those larger than the weights. Smaller ones are left to the SizeLimit.
    if (usual > 0 && size > std::max({kTimesUsual * usual, weights_, kLeastWeights})) {
      refusals[index] =
          fmt::format("{}, {:.3g} times what is usual in the region; check the learning rate",
                      Huge(updates[index]), size / usual);
    } else {
      passed.push_back(PerStep(updates[index]));
    }
  }
  if (!passed.empty()) history_.push_back(LowerMedian(std::move(passed)));
  if (history_.size() > kUsualRounds) history_.pop_front();
  return refusals;
}

void Screen::Recall(std::span<const UpdateSize> updates) {
  std::vector<double> pasts;
  for (const UpdateSize& update : updates) {
    if (update.usual > 0) pasts.push_back(update.usual);
  }
  if (!pasts.empty()) history_.push_back(LowerMedian(std::move(pasts)));
}

std::string Screen::CheckAlone(const UpdateSize& update) const {
  if (!update.finite) return std::string(kIsNotFinite);
  if (std::isinf(update.inherited)) return kFollowsRefused;
  // The second bound keeps the regional model finite, however long no delta is sealed.
  if (Largest(update) > kTimesWeights * std::max(1.0, weights_) ||
      update.parameters > kLargestWeight) {
    return fmt::format("{}, beside weights of {:.3g}", Huge(update), weights_);
  }
  if (update.buffers > kLargestBuffers) {
    return fmt::format("{}: it sets buffers to values of {:.3g}", kIsHuge, update.buffers);
  }
  return {};
}

double Screen::Usual(std::vector<double> peers) const {
  const double past = history_.empty() ? 0 : std::ranges::max(history_);
  // A majority of three or more may change the scale. Of two, the smaller counts only while there
  // is no past to go by.
  const bool peers_count = peers.size() >= 3 || (peers.size() == 2 && past == 0);
  return peers_count ? std::max(past, LowerMedian(std::move(peers))) : past;
}

}  // namespace headwater::regional
