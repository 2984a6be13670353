// `headwater recipe`.
#include "base/recipe.h"

#include <fmt/format.h>
#include <strings.h>

#include <charconv>
#include <cmath>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"

namespace headwater {
namespace {

using proto::Recipe;

// A question to a hub has 4,096 at most.
constexpr std::size_t kMostChangeBytes = 4000;

struct Arguments {
  std::string dir;
  std::vector<std::string> rates;
  std::vector<std::string> schedule;
  std::vector<std::string> settings;
  std::vector<std::string> unset;
  double largest_step = 0;
  std::uint64_t step_tokens = 0;
  std::uint64_t sample_tokens = 0;
  bool has_largest_step = false;
  bool has_step_tokens = false;
  bool has_sample_tokens = false;
  bool json = false;
  std::string credential;
  double timeout_s = 10;
};

// The first part is empty if `text` has no such mark.
std::pair<std::string, std::string> Split(const std::string& text, char mark) {
  const std::size_t at = text.find(mark);
  if (at == std::string::npos) return {"", text};
  return {text.substr(0, at), text.substr(at + 1)};
}

Result<double> NumberIn(const std::string& text, const char* option, const std::string& given) {
  double number = 0;
  const char* end = std::to_address(text.end());
  const auto [stop, failure] = std::from_chars(text.data(), end, number);
  if (failure == std::errc() && stop == end && std::isfinite(number) && number >= 0) return number;
  return Error{ErrorCode::kInvalid, fmt::format("{} {:?} has {:?} where a number from 0 up belongs",
                                                option, given, text)};
}

Result<proto::RecipeChange> ChangeOf(const Arguments& arguments) {
  proto::RecipeChange change;
  for (const std::string& given : arguments.rates) {
    const auto [optimizer, text] = Split(given, '=');
    const Result<double> rate = NumberIn(text, "--rate", given);
    HW_TRY(rate);
    if (*rate == 0) return Error{ErrorCode::kInvalid, "--rate 0 would stop every site"};
    Recipe::Ceiling& ceiling = *change.add_ceilings();
    ceiling.set_optimizer(optimizer);
    ceiling.set_rate(*rate);
  }
  for (const std::string& given : arguments.schedule) {
    const auto [at, text] = Split(given, ':');
    const Result<double> step = NumberIn(at, "--schedule", given);
    HW_TRY(step);
    const Result<double> rate = NumberIn(text, "--schedule", given);
    HW_TRY(rate);
    Recipe::Point& point = *change.add_schedule();
    point.set_step(*step);
    point.set_rate(*rate);
  }
  for (const std::string& given : arguments.settings) {
    const auto [name, value] = Split(given, '=');
    Recipe::Setting& setting = *change.add_settings();
    setting.set_name(name);
    setting.set_value(value);
  }
  change.mutable_unset()->Add(arguments.unset.begin(), arguments.unset.end());
  if (arguments.has_largest_step) change.set_largest_step(arguments.largest_step);
  if (arguments.has_step_tokens) change.set_step_tokens(arguments.step_tokens);
  if (arguments.has_sample_tokens) change.set_sample_tokens(arguments.sample_tokens);
  if (change.ByteSizeLong() <= kMostChangeBytes) return change;
  return Error{ErrorCode::kInvalid,
               fmt::format("one change may have {} bytes, which is about 200 points of a schedule",
                           kMostChangeBytes)};
}

Result<Recipe> AskRecipe(AnyHub& hubs) {
  proto::Question question;
  question.mutable_find()->set_recipe(true);
  const auto answer = hubs.Ask(AnyHub::Proof::kMajority, question, proto::Answer::kFindings);
  HW_TRY(answer);
  return answer->findings().recipe();
}

// A name that the run lacks is likely a slip, and would change nothing.
Status CheckNames(const proto::RecipeChange& change, const Recipe& run) {
  for (const Recipe::Ceiling& given : change.ceilings()) {
    for (const Recipe::Ceiling& known : run.ceilings()) {
      const std::string& name = given.optimizer();
      if (name == known.optimizer() || ::strcasecmp(name.c_str(), known.optimizer().c_str()) != 0)
        continue;
      return Error{ErrorCode::kInvalid, fmt::format("the run's optimizer is {:?}, and not {:?}",
                                                    known.optimizer(), name)};
    }
  }
  for (const std::string& name : change.unset()) {
    const auto is_meant = [&](const Recipe::Setting& each) { return IsUnder(each.name(), name); };
    if (std::ranges::none_of(run.settings(), is_meant))
      return Error{ErrorCode::kInvalid, fmt::format("the recipe has no setting {:?}", name)};
  }
  return {};
}

void Print(const Recipe& recipe) {
  if (recipe.changed_at() == 0) {
    fmt::print("The run has no recipe yet. It will take its ceilings from its first site.\n");
    return;
  }
  const std::string source =
      HasDeclaredRates(recipe) ? "declared" : fmt::format("taken from site {:?}", recipe.author());
  for (const Recipe::Ceiling& each : recipe.ceilings()) {
    fmt::print("Peak rate of {}: {:g}, {}{}\n",
               each.optimizer().empty() ? "any other optimizer" : each.optimizer(), each.rate(),
               source, each.has_rising() ? ", which may still be warming up" : "");
  }
  for (const Recipe::Point& point : recipe.schedule())
    fmt::print("Rate at step {:.0f}: {:g}\n", point.step(), point.rate());
  if (LargestStep(recipe) > 0) fmt::print("Largest step: {:.3g}\n", LargestStep(recipe));
  if (recipe.step_tokens() > 0) fmt::print("Most tokens in a step: {}\n", recipe.step_tokens());
  if (recipe.sample_tokens() > 0)
    fmt::print("Most tokens in a sample: {}\n", recipe.sample_tokens());
  for (const Recipe::Setting& each : recipe.settings())
    fmt::print("{} = {}{}\n", each.name(), each.value(), each.required() ? ", required" : "");
}

Json JsonOf(const Recipe& recipe) {
  const auto stated = [](auto figure) { return figure > 0 ? Json(figure) : Json(); };
  Json json{{"declared", HasDeclaredRates(recipe)},
            {"first_site", recipe.author().empty() ? Json() : Json(recipe.author())},
            {"rates", Json::object()},
            {"schedule", Json::array()},
            {"largest_step", stated(LargestStep(recipe))},
            {"step_tokens", stated(recipe.step_tokens())},
            {"sample_tokens", stated(recipe.sample_tokens())},
            {"settings", Json::object()},
            {"required", Json::array()}};
  for (const Recipe::Ceiling& each : recipe.ceilings())
    json["rates"][each.optimizer()] = each.rate();
  for (const Recipe::Point& point : recipe.schedule())
    json["schedule"].push_back({point.step(), point.rate()});
  for (const Recipe::Setting& each : recipe.settings()) {
    json["settings"][each.name()] = each.value();
    if (each.required()) json["required"].push_back(each.name());
  }
  return json;
}

Status RunRecipe(const Arguments& arguments) {
  const Result<proto::RecipeChange> change = ChangeOf(arguments);
  HW_TRY(change);
  HW_TRY(CheckRecipe(Changed({}, *change)));
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const Duration timeout = FromSeconds(arguments.timeout_s);
  AnyHub hubs(*cluster, "", timeout);
  Result<Recipe> recipe = AskRecipe(hubs);
  HW_TRY(recipe);
  if (change->ByteSizeLong() > 0) {
    HW_TRY(CheckNames(*change, *recipe));
    proto::Order order;
    *order.mutable_recipe() = *change;
    HW_TRY(hubs.Submit({order}, timeout));
    recipe = AskRecipe(hubs);
    HW_TRY(recipe);
  }
  if (arguments.json) {
    fmt::print("{}\n", OneLine(JsonOf(*recipe)));
  } else {
    Print(*recipe);
  }
  return {};
}

}  // namespace

void AddRecipe(CommandLine& line) {
  auto [command, arguments] =
      line.Add("recipe", RunRecipe, "Show or change what the run allows a site's step to be",
               "my-run --rate 6e-4");
  command.AddFolder(arguments.dir);
  command.Add("--rate", &arguments.rates, "The highest learning rate, of all optimizers or of one")
      .ShowAs("[OPTIMIZER=]RATE");
  command.Add("--schedule", &arguments.schedule, "Points that lines join. Sites must keep to them")
      .ShowAs("STEP:RATE");
  command
      .Add("--largest-step", &arguments.largest_step,
           "The most that a step changes the parameters, as a root mean square. 0 takes it back")
      .Notes(arguments.has_largest_step);
  command.Add("--step-tokens", &arguments.step_tokens, "The most in a site's step. 0 is no limit")
      .Notes(arguments.has_step_tokens);
  command
      .Add("--sample-tokens", &arguments.sample_tokens,
           "The most in a sample that the run hands out. 0 is no limit")
      .Notes(arguments.has_sample_tokens);
  command.Add("--setting", &arguments.settings, "Stop any site that has another value")
      .ShowAs("NAME=VALUE");
  command
      .Add("--unset", &arguments.unset, "Forget a setting, or all that begin with NAME and a dot")
      .ShowAs("NAME");
  command.Add("--json", &arguments.json, "One object");
  command
      .Add("--credentials", &arguments.credential,
           "The default is the strongest in DIR/credentials")
      .ShowAs("FILE");
  command.AddTimeout(arguments.timeout_s);
}

}  // namespace headwater
