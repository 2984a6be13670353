// `headwater members`.
#include <google/protobuf/util/time_util.h>

#include "admin/any_hub.h"
#include "admin/statement.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/status_text.h"
#include "client/reader/hub_channel.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  bool json = false;
  std::string since;
  std::string until;
};

Result<std::int64_t> UnixTime(const char* option, const std::string& text, std::int64_t otherwise) {
  if (text.empty()) return otherwise;
  const bool is_day = text.find('T') == std::string::npos;
  google::protobuf::Timestamp time;
  if (google::protobuf::util::TimeUtil::FromString(is_day ? text + "T00:00:00Z" : text, &time)) {
    return time.seconds();
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("{} {:?} must be a day in UTC or a time with its zone, as in 2027-03-01 "
                           "or 2027-03-01T08:30:00+01:00",
                           option, text)};
}

std::string Table(const std::vector<Json>& lines) {
  std::vector<std::vector<std::string>> rows{{"region", "site", "tokens in the model",
                                              "of those, discounted", "undone", "lost",
                                              "applied steps"}};
  for (const Json& line : lines) {
    rows.push_back({Printable(line.at("region")),
                    line.at("site").is_null() ? "(not recorded)" : Printable(line.at("site")),
                    line.at("in_model_tokens").dump(), line.at("discounted_tokens").dump(),
                    line.at("undone_tokens").dump(), line.at("refused_tokens").dump(),
                    line.at("applied_steps").dump()});
  }
  return Aligned(rows);
}

Status RunMembers(const Arguments& arguments) {
  const Result<std::int64_t> since = UnixTime("--since", arguments.since, 0);
  HW_TRY(since);
  const Result<std::int64_t> until = UnixTime("--until", arguments.until, INT64_MAX);
  HW_TRY(until);
  if (*until <= *since) return Error{ErrorCode::kInvalid, "--until must be later than --since"};
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  Statement statement(*since, *until);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  HW_TRY(
      hubs.With(AnyHub::Proof::kOrWarning, [&](HubChannel& hub) { return statement.ReadOn(hub); }));
  HW_TRY(statement.CheckPeriod());

  const std::vector<Json> lines = statement.Lines(cluster->config);
  if (!arguments.json) {
    fmt::print("{}{}{}", Table(lines), statement.QuarantineLines(cluster->config),
               statement.Caveats(cluster->config));
  }
  for (const Json& line : lines) {
    if (arguments.json) fmt::print("{}\n", OneLine(line));
  }
  return {};
}

}  // namespace

void AddMembers(CommandLine& line) {
  auto [command, arguments] =
      line.Add("members", RunMembers, "Show what has become of each site's tokens",
               "my-run --since 2027-03-01 --until 2027-04-01");
  AddReaderOptions(command, arguments);
  command.Add("--json", &arguments.json, "One object a line, for each site");
  command.Add("--since", &arguments.since, "Count from this day in UTC, or RFC 3339 time")
      .ShowAs("TIME");
  command.Add("--until", &arguments.until, "Count until just before this one").ShowAs("TIME");
}

}  // namespace headwater
