// How a command declares its options. Only command_line.cc includes CLI11, which is slow to
// compile.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "headwater/result.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name.
class App;
class Option;
}  // namespace CLI

namespace headwater {

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option& Required();
  Option& ShowDefault();
  Option& ShowAs(const std::string& value_name);
  // `shown` replaces the two numbers in the help.
  Option& Between(double least, double most, const std::optional<std::string>& shown = {});
  // Takes a number such as 350M or 13B.
  Option& WithUnits();
  // The option may stand alone, and then has this value.
  Option& AloneMeans(const std::string& value);
  Option& Excludes(const Option& other);
  Option& Needs(const Option& other);
  // Sets `given` if the option is on the command line.
  Option& Notes(bool& given);

 private:
  CLI::Option* option_;
};

class Command {
 public:
  // A bool makes a flag. A list takes one word each time that its option is given.
  using Target = std::variant<bool*, int*, std::uint32_t*, std::uint64_t*, double*, std::string*,
                              std::optional<int>*, std::optional<std::uint32_t>*,
                              std::optional<std::uint64_t>*, std::vector<std::string>*>;

  explicit Command(CLI::App* app) : app_(app) {}

  // A name without dashes is that of a positional argument.
  Option Add(const std::string& name, Target target, const std::string& meaning) const;
  // At most one of the options that are added to the result may be given.
  [[nodiscard]] Command OneOf(const std::string& title) const;

  void AddFolder(std::string& dir) const;
  void AddTimeout(double& timeout_s) const;

 private:
  CLI::App* app_;
};

class CommandLine {
 public:
  CommandLine(const std::string& summary, const std::string& version, const std::string& footer);
  ~CommandLine();

  // The arguments, which live as long as this does, are what the command's options must fill.
  template <typename Arguments>
  std::pair<Command, Arguments&> Add(const std::string& name, Status (*run)(const Arguments&),
                                     const std::string& summary, const std::string& example) {
    const auto arguments = std::make_shared<Arguments>();
    return {AddBound(
                name, [run, arguments] { return run(*arguments); }, summary, example),
            *arguments};
  }

  // Runs the command that the words name, and returns the exit code.
  int Main(int count, char** words);

 private:
  Command AddBound(const std::string& name, std::function<Status()> run, const std::string& summary,
                   const std::string& example);

  std::unique_ptr<CLI::App> app_;
  std::map<const CLI::App*, std::function<Status()>> runs_;
};

}  // namespace headwater
