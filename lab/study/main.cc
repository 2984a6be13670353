// headwater-study: tries an update rule on the stand-in, in virtual time.
#include <iostream>
#include <nlohmann/json.hpp>

#include "record/program.h"
#include "study/study.h"

namespace headwater::lab {
namespace {

void DeclareRule(CLI::App& app, RuleSettings& rule) {
  app.add_option("--bits", rule.bits, "Between regions");
  app.add_option("--version-steps", rule.version_steps)->check(CLI::Range(1.0, 1e6));
  app.add_option("--delay-steps", rule.delay_steps, "From a seal to its version")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seal-lag-steps", rule.seal_lag_steps, "The beat's phase against the rounds")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--preview-steps", rule.preview_steps, "From a seal to its step's first shard")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--drop-every", rule.drop_every, "Versions between hubs' losses of their rests");
  app.add_flag_callback("--adaptive-beat", [&rule] { rule.hub.beat = BeatKind::kAdaptive; });
  app.add_option("--eta", rule.hub.outer_rate, "The outer rate");
  app.add_option("--mu", rule.hub.outer_momentum, "The outer momentum");
  app.add_option("--beta", rule.hub.own_share, "What a region keeps of its work in flight");
  app.add_option("--memory-steps", rule.outer.memory_steps, "See OuterTuning for these six");
  app.add_option("--gain-power", rule.outer.gain_power);
  app.add_option("--most-lead", rule.outer.most_lead);
  app.add_option("--most-age", rule.outer.most_age);
  app.add_option("--pull-steps", rule.outer.pull_steps);
  app.add_option("--most-pull", rule.outer.most_pull);
  app.add_option("--whitens", rule.whitens, "false only averages a round's updates");
  app.add_option("--plain", rule.panel.plain, "How much of the mean update stays as it is");
  app.add_option("--white", rule.panel.white, "The size of its whitened form");
  app.add_option("--agreed", rule.panel.agreed, "Less this many times the size of the mean");
  app.add_option("--panel-rows", rule.panel_rows)->check(CLI::Range(2, 65'536));
  app.add_option("--stripes", rule.stripes, "Their ends cut panels")->check(CLI::Range(1, 64));
}

void Declare(CLI::App& app, StudySettings& settings) {
  app.description(
      "Trains the stand-in in virtual time, and prints [step, validation loss, WAN bits a value].");
  app.add_option("--values", settings.values);
  app.add_option("--seed", settings.seed);
  app.add_option("--sites", settings.sites, "Of each region, such as 12,12,4")
      ->delimiter(',')
      ->check(CLI::Range(1, 1000));
  app.add_option("--slowdown", settings.slowdown, "Of each region's first site")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--data-skew", settings.data_skew)->check(CLI::Range(0.0, 1.0));
  app.add_option("--rate-factor", settings.rate_factor, "On the stand-in's learning rate");
  app.add_option("--decay-steps", settings.decay_steps, "When that rate reaches zero");
  app.add_option("--steps", settings.steps)->check(CLI::PositiveNumber);
  app.add_option("--round-steps", settings.round_steps)->check(CLI::PositiveNumber);
  app.add_option("--reply-steps", settings.reply_steps, "From a round's close to its model")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--lan-bits", settings.lan_bits, "Of a site's updates")
      ->check(CLI::IsMember({4, 5, 8, 32}));
  app.add_option("--model-bits", settings.model_bits, "Of a region's models, if updates are lossy")
      ->check(CLI::IsMember({2, 4, 8, 32}));
  app.add_option("--loss-every", settings.loss_every, "In steps")->check(CLI::PositiveNumber);
  app.add_flag("--synchronous", settings.synchronous, "Average gradients, at no cost in time");
  app.add_option("--threads", settings.threads)->check(CLI::Range(1, 1024));
  DeclareRule(app, settings.rule);
}

Status Run(const StudySettings& settings) {
  const double bits = settings.rule.bits;
  if (!(bits >= 0.5 && bits <= 8) && bits != 32) {
    return Error{ErrorCode::kInvalid, "--bits must be from 0.5 to 8, or 32"};
  }
  const auto curve = RunStudy(settings);
  if (!curve.ok()) return curve.error();
  auto points = nlohmann::json::array();
  for (const LossPoint& point : *curve) points.push_back({point.step, point.loss, point.bits});
  std::cout << points << '\n';
  return {};
}

}  // namespace

Program ThisProgram() { return {Declare, Run}; }

}  // namespace headwater::lab
