#include "ledger/evaluations.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace headwater {
namespace {

using Grade = Evaluations::Findings::Grade;

constexpr std::string_view kJudgedName = "loss";
constexpr std::size_t kRememberedIds = 512;
constexpr std::size_t kRecentLosses = 240;
constexpr double kLeastRise = 0.15;
constexpr double kTimesJitter = 8;
constexpr double kJitterMemory = 32;
// A reporter that has none of so many newest losses has stopped, and raises no alarm.
constexpr std::size_t kFreshLosses = 16;

proto::RunHealth::Figure FigureOf(std::uint64_t version, double value) {
  proto::RunHealth::Figure figure;
  figure.set_version(version);
  figure.set_value(value);
  return figure;
}

// One reporter's losses, in the order of their versions. Another's may be of other data.
class Series {
 public:
  Grade Take(std::uint64_t version, double loss) {
    const double before = state_.newest().value();
    *state_.mutable_newest() = FigureOf(version, loss);
    const bool is_first = !state_.has_lowest();
    const double lowest = is_first ? loss : state_.lowest().value();
    const double room = std::max(kLeastRise * std::abs(lowest), kTimesJitter * jitter_);
    const bool is_near = std::isfinite(loss) && loss - lowest <= room / 3;
    high_ = !is_near && (high_ || !std::isfinite(loss) || loss - lowest > room);
    if (high_) return Grade::kWorse;

    // Only rises count, or the steep fall of a young run would pass for noise.
    const double rise = !is_first && std::isfinite(before) ? std::max(0.0, loss - before) : 0;
    jitter_ = std::lerp(jitter_, rise, 1 / std::min(++learnt_, kJitterMemory));
    if (loss <= lowest) *state_.mutable_lowest() = state_.newest();
    if (is_first) return Grade::kUnknown;
    return is_near ? Grade::kSteady : Grade::kWorse;
  }

  [[nodiscard]] bool high() const { return high_; }
  [[nodiscard]] const proto::RunHealth::Worsening& state() const { return state_; }

 private:
  proto::RunHealth::Worsening state_;
  double jitter_ = 0;
  double learnt_ = 0;
  bool high_ = false;
};

}  // namespace

std::optional<std::uint64_t> Evaluations::Findings::LastGood(
    const std::vector<std::uint64_t>& versions, const VersionTest& by_sites,
    bool sites_doubt) const {
  std::optional<std::uint64_t> good;
  std::optional<std::uint64_t> sites_choice;
  for (const std::uint64_t version : versions) {
    const auto next = marks.lower_bound(version);
    const bool evaluated = next != marks.end() && next->first == version;
    if (next != marks.end() && next->second.grade == Grade::kWorse) continue;
    if (!evaluated && next != marks.begin() && std::prev(next)->second.grade == Grade::kWorse)
      continue;
    if (by_sites(version)) {
      good = sites_choice = version;
    } else if (evaluated && next->second.grade == Grade::kSteady) {
      // A ruined version may still beat a much older one, so it must match the sites' choice.
      const std::optional<std::uint64_t>& anchor = next->second.anchor;
      if (!sites_doubt || (anchor && anchor >= sites_choice)) good = version;
    }
  }
  return good;
}

void Evaluations::Take(const proto::Evaluation& evaluation, const VersionTest& is_ancestor) {
  ++taken_;
  ids_.push_back(evaluation.id());
  if (ids_.size() > kRememberedIds) ids_.pop_front();
  const std::uint64_t version = evaluation.version();
  for (const proto::Evaluation::Figure& figure : evaluation.figures()) {
    if (figure.name() == kJudgedName) losses_[{version, evaluation.reporter()}] = figure.value();
    if (!is_ancestor(version)) continue;
    Newest& newest = newest_[figure.name()];
    if (version >= newest.version || !is_ancestor(newest.version))
      newest = {version, figure.value(), taken_};
  }
  while (newest_.size() > kShownFigures) {
    newest_.erase(std::ranges::min_element(newest_, {},
                                           [](const auto& each) { return each.second.taken_at; }));
  }
}

void Evaluations::Thin(const std::vector<std::uint64_t>& kept, const VersionTest& is_ancestor) {
  if (losses_.size() <= kRecentLosses) return;
  const std::uint64_t first_recent = std::prev(losses_.end(), kRecentLosses)->first.first;
  std::set<std::uint64_t> needed;
  for (const std::uint64_t version : kept) {
    const auto next = losses_.lower_bound({version, ""});
    if (next != losses_.end()) needed.insert(next->first.first);
    if (next != losses_.begin()) needed.insert(std::prev(next)->first.first);
  }
  // Of each reporter that still reports: the loss, and its version.
  std::map<std::string, std::pair<double, std::uint64_t>> lowest;
  for (const auto& [key, loss] : losses_) {
    if (key.first >= first_recent) lowest.try_emplace(key.second, HUGE_VAL, key.first);
  }
  for (const auto& [key, loss] : losses_) {
    const auto& [version, reporter] = key;
    if (version < first_recent && lowest.contains(reporter) && std::isfinite(loss) &&
        is_ancestor(version))
      lowest[reporter] = std::min(lowest[reporter], {loss, version});
  }
  for (const auto& [reporter, best] : lowest) needed.insert(best.second);
  std::erase_if(losses_, [&](const auto& each) {
    return each.first.first < first_recent && !needed.contains(each.first.first);
  });
}

bool Evaluations::Has(const proto::Evaluation& evaluation) const {
  return std::ranges::find(ids_, evaluation.id()) != ids_.end();
}

Evaluations::Findings Evaluations::Judge(const VersionTest& is_ancestor,
                                         const VersionTest& by_sites) const {
  Findings findings;
  struct Reporter {
    Series series;
    std::size_t counted = 0;  // At its newest loss.
    std::optional<std::uint64_t> anchor;
  };
  std::map<std::string, Reporter> all;
  std::size_t count = 0;
  for (const auto& [key, loss] : losses_) {
    const auto& [version, reporter] = key;
    if (!is_ancestor(version)) continue;
    auto& [series, counted, anchor] = all[reporter];
    counted = ++count;
    if (by_sites(version)) anchor = version;
    const Grade grade = series.Take(version, loss);
    if (Findings::Mark& mark = findings.marks[version]; grade >= mark.grade)
      mark = {grade, loss, anchor};
  }
  for (const auto& [reporter, each] : all) {
    const auto& [series, counted, anchor] = each;
    if (series.high() && count - counted < kFreshLosses) findings.worsening = series.state();
  }
  return findings;
}

void Evaluations::Describe(const VersionTest& is_ancestor, proto::RunHealth& health) const {
  for (const auto& [name, newest] : newest_) {
    if (!is_ancestor(newest.version)) continue;
    proto::RunHealth::Figure& added = *health.add_figures() =
        FigureOf(newest.version, newest.value);
    added.set_name(name);
  }
}

}  // namespace headwater
