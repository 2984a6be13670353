// Lets hubs.py run the product's update rule, in the virtual time of lab/study.
#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/panels.h"
#include "numeric/kernels.h"
#include "numeric/panel_rule.h"
#include "study/update_rule.h"

namespace headwater::lab {
namespace {

RuleSettings SettingsOf(const nlohmann::json& json) {
  RuleSettings settings;
  const auto take = [&json](const char* key, auto& value) { value = json.value(key, value); };
  take("bits", settings.bits);
  take("version_steps", settings.version_steps);
  take("delay_steps", settings.delay_steps);
  take("seal_lag_steps", settings.seal_lag_steps);
  take("preview_steps", settings.preview_steps);
  take("drop_every", settings.drop_every);
  take("cut_from", settings.cut_from);
  take("cut_until", settings.cut_until);
  take("own_share", settings.hub.own_share);
  take("memory_steps", settings.outer.memory_steps);
  take("gain_power", settings.outer.gain_power);
  take("most_lead", settings.outer.most_lead);
  take("most_age", settings.outer.most_age);
  take("pull_steps", settings.outer.pull_steps);
  take("most_pull", settings.outer.most_pull);
  take("plain", settings.panel.plain);
  take("white", settings.panel.white);
  take("agreed", settings.panel.agreed);
  if (json.contains("outer_rate")) settings.hub.outer_rate = json["outer_rate"];
  if (json.contains("outer_momentum")) settings.hub.outer_momentum = json["outer_momentum"];
  if (json.contains("cut_discount")) settings.cut_discount = json["cut_discount"];
  if (json.value("adaptive_beat", false)) settings.hub.beat = BeatKind::kAdaptive;
  return settings;
}

struct Hubs {
  RuleSettings settings;
  std::size_t values = 0;  // Without the layout's padding.
  std::size_t sites = 0;   // Of each region.
  std::vector<Panel> panels;
  std::vector<float> factors;  // On each tensor's step.
  std::vector<Floats> steps;
  UpdateRule rule;
};

void MakeRegionsStep(Hubs& hubs, std::size_t region, const float* updates, float decay) {
  const float weight = 1 / static_cast<float>(hubs.sites);
  for (const Panel& panel : hubs.panels) {
    const std::span<float> step = panel.values.Of(hubs.steps[region]);
    std::ranges::fill(step, 0.0F);
    Floats squares(step.size(), 0.0F);
    Floats magnitudes = squares;
    const RoundSums sums{step, squares, magnitudes, 1};
    const std::span<const float> regional = panel.values.Of(hubs.rule.regional(region));
    for (std::size_t site = 0; site < hubs.sites; ++site) {
      const float* update = updates + site * hubs.values + panel.values.first;
      Floats work(update, update + step.size());
      AddScaled(regional, decay, work);
      AddToSums(work, weight, sums);
    }
    if (hubs.settings.hub.whitens()) MakeStep(hubs.settings.panel, panel, sums);
    if (hubs.factors[panel.tensor] != 1) Scale(hubs.factors[panel.tensor], step);
    AddScaled(regional, -decay / hubs.rule.gain(), step);
  }
}

}  // namespace

extern "C" {

// `text` is JSON: `regions`, `sites`, the tensors' `shapes`, and any of SettingsOf's keys. Two more
// keys try out other treatments of some tensors: `unwhitened` lists those that get the plain mean,
// and `factors` has numbers that the steps of the first few are multiplied by.
[[gnu::visibility("default")]] void* HubsNew(const char* text, const float* weights) {
  const auto json = nlohmann::json::parse(text);
  std::vector<TensorSpec> tensors;
  for (const auto& shape : json["shapes"]) {
    tensors.push_back({.name = std::to_string(tensors.size()), .shape = shape});
  }
  for (const std::size_t index : json.value("unwhitened", std::vector<std::size_t>())) {
    tensors.at(index).kind = TensorKind::kPlain;
  }
  auto factors = json.value("factors", std::vector<float>());
  factors.resize(tensors.size(), 1);
  const Layout layout = *Layout::Of(tensors);
  const std::size_t values = layout.tensor(tensors.size() - 1).end();
  const std::size_t regions = json["regions"];
  const RuleSettings settings = SettingsOf(json);
  Floats first(layout.values(), 0.0F);
  const std::vector<Floats> steps(regions, first);
  std::copy_n(weights, values, first.begin());
  const std::vector<float> shares(regions, 1 / static_cast<float>(regions));
  return new Hubs{settings,
                  values,
                  json["sites"],
                  PanelsOf(layout, {0, first.size()}),
                  factors,
                  steps,
                  UpdateRule(settings, first, shares, 1)};
}

[[gnu::visibility("default")]] void HubsCloseRound(void* handle, double now, const float* updates,
                                                   float decay, float* models) {
  Hubs& hubs = *static_cast<Hubs*>(handle);
  for (std::size_t region = 0; region < hubs.steps.size(); ++region) {
    MakeRegionsStep(hubs, region, updates + region * hubs.sites * hubs.values, decay);
  }
  hubs.rule.SetStepSize(std::sqrt(SumOfSquares(std::span(updates, hubs.values))));
  hubs.rule.CloseRound(now, hubs.steps);
  for (std::size_t region = 0; region < hubs.steps.size(); ++region) {
    std::copy_n(hubs.rule.regional(region).begin(), hubs.values, models + region * hubs.values);
  }
}

// Returns the bits a value that the steps have taken.
[[gnu::visibility("default")]] double HubsVersion(void* handle, bool close, float* weights) {
  Hubs& hubs = *static_cast<Hubs*>(handle);
  if (close) hubs.rule.Close();
  std::copy_n(hubs.rule.acknowledged().begin(), hubs.values, weights);
  return hubs.rule.bits();
}

[[gnu::visibility("default")]] void HubsDelete(void* handle) { delete static_cast<Hubs*>(handle); }
}

}  // namespace headwater::lab
