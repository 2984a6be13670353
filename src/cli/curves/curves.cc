#include "cli/curves/curves.h"

#include <cmath>

#include "ledger/ledger_state.h"
#include "work/health.h"

namespace headwater {
namespace {

constexpr std::uint64_t kLeastWindowS = 10;
constexpr std::uint64_t kWindowsInAge = 1000;

}  // namespace

void Curves::Take(const proto::Manifest& manifest) {
  for (const proto::Judgement& judgement : manifest.judgements())
    window_.applied.Add(judgement.applied() ? 1 : 0, static_cast<double>(judgement.tokens()));
  if (manifest.has_payload()) TakeVersion(manifest);
  for (const proto::Evaluation& evaluation : manifest.evaluations()) {
    for (const proto::Evaluation::Figure& each : evaluation.figures()) {
      Figure& figure = figures_[each.name()];
      if (evaluation.version() >= figure.next_version && evaluation.version() < places_.size())
        figure.waiting[evaluation.version()] = each.value();
    }
  }
}

void Curves::TakeVersion(const proto::Manifest& manifest) {
  const std::uint64_t now_s = manifest.time_s();
  progress_ = After(progress_, manifest);
  places_.push_back(
      {now_s, static_cast<std::uint64_t>(std::llround(progress_.steps)), progress_.tokens});
  std::vector<Vitals> applied;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied() || judgement.tokens() == 0) continue;
    const Vitals& vitals = applied.emplace_back(VitalsOf(judgement));
    if (vitals.loss) window_.losses[judgement.delta().region()].Add(*vitals.loss, vitals.tokens);
  }
  for (int region = 0; region < manifest.link_use_size(); ++region)
    window_.link_use[region].Add(manifest.link_use(region) / 1000.0, 1);
  if (!applied.empty()) {
    const Health health = HealthOf(applied);
    CurvePoint point{places_.back(), {{"sites/update_size", health.size}}};
    if (health.loss) point.values.emplace_back("sites/loss", *health.loss);
    sink_(point);
  }

  if (first_s_ == 0) first_s_ = now_s;
  // Earlier releases recorded no time, and a new leader's clock may be behind.
  const std::uint64_t age_s = now_s - std::min(now_s, first_s_);
  if (window_.began_s == 0 || now_s < window_.began_s ||
      now_s - window_.began_s >= std::max(kLeastWindowS, age_s / kWindowsInAge)) {
    FlushMeans();
  }
}

void Curves::FlushMeans() {
  if (places_.empty()) return;
  CurvePoint point{places_.back()};
  const Window window = std::exchange(window_, {.began_s = point.place.time_s});
  if (window.applied.weight > 0)
    point.values.emplace_back("goodput/share", window.applied.sum / window.applied.weight);
  if (window.began_s > 0 && point.place.time_s > window.began_s) {
    point.values.emplace_back(
        "goodput/tokens_per_s",
        window.applied.sum / static_cast<double>(point.place.time_s - window.began_s));
  }
  for (const auto& [region, mean] : window.losses)
    point.values.emplace_back("region_loss/" + NameOf(region), mean.sum / mean.weight);
  for (const auto& [region, mean] : window.link_use)
    point.values.emplace_back("link_use/" + NameOf(region), mean.sum / mean.weight);
  if (!point.values.empty()) sink_(point);
}

void Curves::FlushFigures() {
  for (auto& [name, figure] : figures_) {
    for (const auto& [version, value] : std::exchange(figure.waiting, {})) {
      sink_({places_[version], {{"evaluated/" + name, value}}});
      figure.next_version = version + 1;
    }
  }
}

std::string Curves::NameOf(std::size_t region) const {
  return region < regions_.size() ? regions_[region] : std::to_string(region);
}

}  // namespace headwater
