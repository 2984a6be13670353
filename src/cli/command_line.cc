#include "cli/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

namespace headwater {
namespace {

constexpr int kUsageError = 2;

std::string NotNegative(const std::string& word) {
  return word.find('-') == std::string::npos ? "" : fmt::format("{:?} is negative", word);
}

}  // namespace

Option& Option::Required() {
  option_->required();
  return *this;
}

Option& Option::ShowDefault() {
  option_->capture_default_str();
  return *this;
}

Option& Option::ShowAs(const std::string& value_name) {
  option_->type_name(value_name);
  return *this;
}

Option& Option::Between(double least, double most, const std::optional<std::string>& shown) {
  const std::string range = fmt::format("from {:g} to {:g}", least, most);
  const auto check = [=](const std::string& word) -> std::string {
    double value = NAN;
    if (CLI::detail::lexical_cast(word, value) && value >= least && value <= most) return "";
    return fmt::format("{:?} is not a number {}", word, range);
  };
  option_->check(check, shown.value_or(range));
  return *this;
}

Option& Option::WithUnits() {
  const std::map<std::string, double> units = {{"k", 1e3}, {"m", 1e6}, {"b", 1e9}, {"t", 1e12}};
  option_->transform(CLI::AsNumberWithUnit(units).description(""));
  return *this;
}

Option& Option::AloneMeans(const std::string& value) {
  option_->expected(0, 1)->default_str(value);
  return *this;
}

Option& Option::Excludes(const Option& other) {
  option_->excludes(other.option_);
  return *this;
}

Option& Option::Needs(const Option& other) {
  option_->needs(other.option_);
  return *this;
}

Option& Option::Notes(bool& given) {
  option_->each([&given](const std::string& /*word*/) { given = true; });
  return *this;
}

Option Command::Add(const std::string& name, Target target, const std::string& meaning) const {
  const auto add = [&]<typename T>(T* value) {
    if constexpr (std::is_same_v<T, bool>) {
      return app_->add_flag(name, *value, meaning);
    } else {
      CLI::Option* option = app_->add_option(name, *value, meaning);
      // The library would take -1 for the largest number.
      if (std::is_same_v<T, std::uint64_t> || std::is_same_v<T, std::optional<std::uint64_t>>)
        option->check(NotNegative, "");
      return option->get_positional() ? option : option->allow_extra_args(false);
    }
  };
  return Option(std::visit(add, target));
}

Command Command::OneOf(const std::string& title) const {
  return Command(app_->add_option_group(title)->require_option(0, 1));
}

void Command::AddFolder(std::string& dir) const { Add("DIR", &dir, "The run's folder").Required(); }

void Command::AddTimeout(double& timeout_s) const {
  Add("--timeout-s", &timeout_s, "How long a hub may be silent")
      .Between(0.01, 86'400)
      .ShowDefault();
}

CommandLine::CommandLine(const std::string& summary, const std::string& version,
                         const std::string& footer)
    : app_(std::make_unique<CLI::App>(summary, "headwater")) {
  app_->set_version_flag("--version", version);
  app_->footer(footer);
}

CommandLine::~CommandLine() = default;

Command CommandLine::AddBound(const std::string& name, std::function<Status()> run,
                              const std::string& summary, const std::string& example) {
  CLI::App* command = app_->add_subcommand("", summary)->name(name);
  command->footer(fmt::format("Example:\n  headwater {} {}", name, example));
  runs_[command] = std::move(run);
  return Command(command);
}

int CommandLine::Main(int count, char** words) {
  // The name of a command such as `data skip` is one word to the library.
  std::vector<const char*> given(words, words + count);
  const std::string pair = count > 2 ? fmt::format("{} {}", given[1], given[2]) : "";
  if (std::ranges::any_of(runs_, [&](const auto& run) { return run.first->get_name() == pair; })) {
    *given.erase(given.begin() + 1) = pair.c_str();
  }
  try {
    app_->require_subcommand(0, 1);
    app_->parse(static_cast<int>(given.size()), given.data());
  } catch (const CLI::ParseError& error) {
    return app_->exit(error) == 0 ? 0 : kUsageError;
  }
  if (app_->get_subcommands().empty()) {
    fmt::print(stderr, "{}", app_->help());
    return kUsageError;
  }
  const Status status = runs_.at(app_->get_subcommands().front())();
  if (!status.ok()) fmt::print(stderr, "headwater: {}\n", status.error().message);
  return status.ok() ? 0 : 1;
}

}  // namespace headwater
