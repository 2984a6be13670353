#include "data/joint_fronts.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "data/fronts.h"
#include "numeric/bit_stream.h"

namespace headwater::data {
namespace {

using entropy::BitReader;
using entropy::BitWriter;

constexpr std::uint64_t kRateScale = 16;
constexpr int kRateOrder = 8;
constexpr int kLengthOrder = 4;
constexpr std::uint64_t kMostSteps = 31;
constexpr std::uint32_t kWidest = 24;
constexpr std::size_t kMostFronts = 4096;
constexpr std::size_t kMostBytesOfASet = 64 + kMostFronts * (1 + 2 * kWidest) / 8;

enum class Steps : std::uint8_t { kAsBefore, kListed, kAllOne };

// What a set may take over from those before it.
struct Context {
  Counts moved;  // For each range, 1 if its front isn't zero.
  Counts steps;  // For each of those.
};

// Each front is steps x rate / kRateScale + rest.
struct Fit {
  Steps kind;
  Counts steps;
  std::uint64_t rate = UINT64_MAX;
  Counts rests;
};

std::uint32_t WidthOf(const Counts& counts) {
  return static_cast<std::uint32_t>(std::bit_width(std::ranges::max(counts)));
}

Fit FitTo(const Counts& fronts, Steps kind, Counts steps) {
  Fit fit{kind, std::move(steps)};
  for (std::size_t at = 0; at < fronts.size(); ++at) {
    fit.rate = std::min(fit.rate, ((fronts[at] + 1) * kRateScale - 1) / fit.steps[at]);
  }
  for (std::size_t at = 0; at < fronts.size(); ++at) {
    fit.rests.push_back(fronts[at] - fit.steps[at] * fit.rate / kRateScale);
  }
  return fit;
}

// The ledger doesn't know which site has which range, so the steps are found by trial.
Fit BestFit(const Counts& fronts, const Context& context) {
  std::vector fits{FitTo(fronts, Steps::kAllOne, Counts(fronts.size(), 1))};
  if (context.steps.size() == fronts.size()) {
    fits.push_back(FitTo(fronts, Steps::kAsBefore, context.steps));
  }
  const std::uint64_t largest = std::ranges::max(fronts);
  for (std::uint64_t most = 2; most <= std::min(kMostSteps, largest); ++most) {
    Counts steps = fronts;
    for (std::uint64_t& each : steps) {
      each = std::max<std::uint64_t>(1, (each * most + largest / 2) / largest);
    }
    fits.push_back(FitTo(fronts, Steps::kListed, std::move(steps)));
  }
  return *std::ranges::min_element(fits, {}, [](const Fit& fit) {
    const std::uint32_t rests = WidthOf(fit.rests);
    return std::pair(rests + (fit.kind == Steps::kListed ? WidthOf(fit.steps) : 0), rests);
  });
}

void PutCounts(const Counts& counts, BitWriter& out) {
  const std::uint32_t width = WidthOf(counts);
  out.PutGolomb(width, 1);
  for (const std::uint64_t count : counts) out.Put(count, width);
}

Counts GetCounts(std::size_t size, BitReader& in) {
  const auto width = static_cast<int>(std::min<std::uint64_t>(in.GetGolomb(1), kWidest));
  Counts counts(size);
  for (std::uint64_t& count : counts) count = in.Get(width);
  return counts;
}

void PutSet(Counts fronts, Context& context, BitWriter& out) {
  Counts moved = fronts;
  for (std::uint64_t& each : moved) each = std::min<std::uint64_t>(each, 1);
  const bool is_new = std::exchange(context.moved, moved) != moved;
  out.Put(is_new ? 1 : 0, 1);
  if (is_new) {
    out.PutGolomb(static_cast<std::uint32_t>(moved.size()), kLengthOrder);
    for (const std::uint64_t each : moved) out.Put(each, 1);
  }
  std::erase(fronts, 0U);
  const Fit fit = BestFit(fronts, context);
  out.Put(static_cast<std::uint64_t>(fit.kind), 2);
  if (fit.kind == Steps::kListed) PutCounts(context.steps = fit.steps, out);
  out.PutGolomb(static_cast<std::uint32_t>(fit.rate), kRateOrder);
  PutCounts(fit.rests, out);
}

Counts GetSet(Context& context, BitReader& in) {
  if (in.GetBit() == 1) {
    context.moved.resize(std::min(in.GetGolomb(kLengthOrder), kMostFronts));
    for (std::uint64_t& each : context.moved) each = in.GetBit();
  }
  const auto size = static_cast<std::size_t>(std::ranges::count(context.moved, 1U));
  const auto kind = static_cast<Steps>(in.Get(2));
  if (kind == Steps::kListed) context.steps = GetCounts(size, in);
  Counts steps = kind == Steps::kAllOne ? Counts() : context.steps;
  steps.resize(size, 1);
  const std::uint64_t rate = in.GetGolomb(kRateOrder);
  const Counts rests = GetCounts(size, in);
  Counts fronts = context.moved;
  for (std::size_t at = 0; std::uint64_t & front : fronts) {
    if (front == 0) continue;
    front = steps[at] * rate / kRateScale + rests[at];
    ++at;
  }
  return fronts;
}

bool IsJoint(const proto::DataDone& done) { return done.width() == 0 && !done.fronts().empty(); }

}  // namespace

Samples JoinFronts(const Samples& samples) {
  std::map<std::uint32_t, Counts> sets;
  Samples joint;
  joint.Add();
  for (proto::DataDone rest : samples) {
    const Counts fronts = TakeFronts(rest);
    if (!sets.emplace(rest.set(), fronts).second || fronts.size() > kMostFronts ||
        (!fronts.empty() && WidthOf(fronts) > kWidest)) {
      return samples;
    }
    const int lists = rest.others_size() + rest.repeats_size() + rest.parts_size() +
                      rest.doubted_size() + rest.earlier_size() + rest.readings_size();
    if (fronts.empty() || lists > 0) joint.Add(std::move(rest));
  }
  std::erase_if(sets, [](const auto& set) { return set.second.empty(); });
  if (sets.size() < 2) return samples;

  Bytes bytes(sets.size() * kMostBytesOfASet);
  BitWriter out(bytes.data());
  Context context;
  for (std::uint32_t next = 0; const auto& [set, fronts] : sets) {
    out.Put(1, 1);
    out.PutGolomb(set - std::exchange(next, set + 1), 0);
    PutSet(fronts, context, out);
  }
  joint[0].set_fronts(bytes.data(), out.end() - bytes.data());
  return std::ranges::min(samples, joint, {}, [](const Samples& form) {
    std::size_t size = 0;
    for (const proto::DataDone& done : form) size += 2 + done.ByteSizeLong();
    return size;
  });
}

Samples SplitFronts(const Samples& samples) {
  if (samples.empty() || !IsJoint(samples[0])) return samples;
  std::map<std::uint32_t, proto::DataDone> sets;
  for (int at = 1; at < samples.size(); ++at) sets[samples[at].set()] = samples[at];

  // The reader checks no bounds, and the first zero after a set ends the list.
  const ByteView coded = AsBytes(samples[0].fronts());
  std::vector<std::byte> bytes(coded.size() + kMostBytesOfASet);
  std::ranges::copy(coded, bytes.begin());
  BitReader in(bytes.data());
  Context context;
  for (std::uint32_t set = 0; in.GetBit() == 1; ++set) {
    set += static_cast<std::uint32_t>(in.GetGolomb(0));
    sets[set].set_set(set);
    PutFronts(GetSet(context, in), 1, sets[set]);
  }
  Samples split;
  for (auto& [set, done] : sets) split.Add(std::move(done));
  return split;
}

}  // namespace headwater::data
