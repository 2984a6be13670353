// `headwater members`.
#include <google/protobuf/util/time_util.h>

#include <map>

#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/hub_finder.h"
#include "cli/output.h"
#include "cli/status_text.h"
#include "client/reader/hub_channel.h"
#include "work/books.h"

namespace headwater {
namespace {

constexpr std::uint32_t kEntriesAtOnce = 1024;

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

std::string NameOf(const ClusterConfig& config, RegionId region) {
  return region < config.regions.size() ? config.regions[region].name : fmt::to_string(region);
}

// The accounts of one period. A tally builds on those before it, so it must see every manifest.
class Statement {
 public:
  Statement(std::int64_t since, std::int64_t until) : since_(since), until_(until) {}

  void Take(const proto::Manifest& manifest) {
    const bool counts = std::cmp_greater_equal(manifest.time_s(), since_) &&
                        std::cmp_less(manifest.time_s(), until_);
    for (const proto::Judgement& judgement : manifest.judgements()) {
      OfRegion& region = regions_[judgement.delta().region()];
      const std::vector<TallyReader::Row> rows = region.reader.Read(judgement);
      if (!counts) continue;
      for (const TallyReader::Row& row : rows) region.sites[row.site].Add(row, judgement.applied());
      if (!judgement.has_tally()) {
        region.sites[kUnnamed].Add({.tokens = judgement.tokens()}, judgement.applied());
      }
    }
    for (const proto::Grant& grant : manifest.grants()) {
      if (counts && grant.incarnation() > 1) ++regions_[grant.region()].hub_restarts;
    }
  }

  // What no ledger can know.
  [[nodiscard]] std::string Caveats(const ClusterConfig& config) const {
    std::string text;
    for (const auto& [id, region] : regions_) {
      if (region.hub_restarts == 0) continue;
      text += fmt::format(
          "{}'s hub restarted {} time{}. Work that it lost then is in no column, and only its "
          "sites' own records have it.\n",
          Printable(NameOf(config, id)), region.hub_restarts, region.hub_restarts == 1 ? "" : "s");
    }
    return text;
  }

  [[nodiscard]] std::vector<Json> Lines(const ClusterConfig& config) const {
    std::vector<Json> lines;
    for (const auto& [id, region] : regions_) {
      const std::size_t first = lines.size();
      for (const auto& [site, account] : region.sites) {
        lines.push_back({{"region", NameOf(config, id)},
                         {"site", site == kUnnamed ? Json() : Json(region.reader.names()[site])},
                         {"applied_tokens", account.applied_tokens},
                         {"refused_tokens", account.refused_tokens},
                         {"applied_steps", account.applied_steps},
                         {"newest_applied_update", account.newest_applied_update},
                         {"hub_restarts", region.hub_restarts}});
      }
      std::ranges::sort(std::span(lines).subspan(first), std::less(),
                        [](const Json& line) -> const Json& { return line.at("site"); });
    }
    return lines;
  }

 private:
  // Stands for all sites in the entries of releases that recorded only regions.
  static constexpr std::size_t kUnnamed = SIZE_MAX;
  struct OfRegion {
    TallyReader reader;
    std::map<std::size_t, Account> sites;
    std::uint64_t hub_restarts = 0;
  };

  std::int64_t since_;
  std::int64_t until_;
  std::map<RegionId, OfRegion> regions_;
};

Status ReadLedger(HubChannel& hub, Statement& statement) {
  for (std::uint64_t next = 1;;) {
    proto::Question question;
    question.mutable_entries()->set_first_index(next);
    question.mutable_entries()->set_most(kEntriesAtOnce);
    const auto answer = hub.Ask(question, proto::Answer::kEntries);
    HW_TRY(answer);
    const proto::Answer::Entries& entries = answer->entries();
    proto::Manifest manifest;
    for (const std::string& bytes : entries.manifests()) {
      if (!manifest.ParseFromString(bytes)) return hub.Broken("a malformed manifest");
      statement.Take(manifest);
    }
    if (!entries.more() && std::cmp_less(entries.manifests_size(), kEntriesAtOnce)) return {};
    next += entries.manifests_size();
  }
}

std::string Table(const std::vector<Json>& lines) {
  std::vector<std::vector<std::string>> rows{
      {"region", "site", "applied tokens", "refused tokens", "applied steps"}};
  for (const Json& line : lines) {
    rows.push_back({Printable(line.at("region")),
                    line.at("site").is_null() ? "(not recorded)" : Printable(line.at("site")),
                    line.at("applied_tokens").dump(), line.at("refused_tokens").dump(),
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
  const auto found = FindServingHub(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  HW_TRY(found);
  const auto address = AddressBook::Parse(found->address);
  HW_TRY(address);
  HubChannel hub(found->tls, *address, FromSeconds(arguments.timeout_s));
  WarnIfUnconfirmed(ConfirmLedger(*found, hub, FromSeconds(arguments.timeout_s)));
  Statement statement(*since, *until);
  HW_TRY(ReadLedger(hub, statement));

  const std::vector<Json> lines = statement.Lines(cluster->config);
  if (!arguments.json) fmt::print("{}{}", Table(lines), statement.Caveats(cluster->config));
  for (const Json& line : lines) {
    if (arguments.json) fmt::print("{}\n", OneLine(line));
  }
  return {};
}

}  // namespace

void AddMembers(CommandLine& line) {
  auto [command, arguments] =
      line.Add("members", RunMembers, "Show each site's applied and refused tokens",
               "my-run --since 2027-03-01 --until 2027-04-01");
  arguments.AddTo(command);
  command.Add("--json", &arguments.json, "One object a line, for each site");
  command.Add("--since", &arguments.since, "Count from this day in UTC, or RFC 3339 time")
      .ShowAs("TIME");
  command.Add("--until", &arguments.until, "Count until just before this one").ShowAs("TIME");
}

}  // namespace headwater
