// `headwater promote` and `demote`.
#include <fmt/format.h>

#include "admin/any_hub.h"
#include "base/printable.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "config/voter_change.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

constexpr Duration kExplainAfter = std::chrono::seconds(3);

struct Arguments : ReaderArguments {
  double wait_s = 3600;
};

// Returns the voters after the order was settled, which another operator's change may have done.
Result<Voters> Change(AnyHub& hubs, const proto::Order& order, Instant deadline) {
  const Instant explain_at = Clock::now() + kExplainAfter;
  std::string told;
  HW_TRY(hubs.Submit({order}, deadline - Clock::now(), [&](const std::string& cause) {
    if (!cause.empty() && Clock::now() >= explain_at && std::exchange(told, cause) != cause)
      fmt::print(stderr, "Waiting: {}.\n", Printable(cause));
  }));
  // Until a majority of the new voters has the change, they may need a demoted hub's copy.
  hubs.Doubt();
  Result<Voters> voters = Voters();
  const Status confirmed = hubs.Await(deadline, [&]() -> Result<bool> {
    voters = hubs.AskVoters();
    HW_TRY(voters);
    return true;
  });
  if (confirmed.ok() || confirmed.error().code != ErrorCode::kUnavailable) return voters;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the change isn't confirmed within --wait-s: {}. See `headwater status`",
                           voters.error().message)};
}

Status SetVote(const Arguments& arguments, bool votes) {
  const Instant deadline = Clock::now() + FromSeconds(arguments.wait_s);
  auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto region =
      votes ? cluster->FindMember(arguments.region) : cluster->Find(arguments.region);
  HW_TRY(region);
  AnyHub hubs(*cluster, "", FromSeconds(arguments.timeout_s));
  const Result<Voters> before = hubs.AskVoters();
  HW_TRY(before);
  const Result<Voters> after = Change(hubs, VoteOrder(*region, votes), deadline);
  HW_TRY(after);
  const std::string names = RegionNames(cluster->config, after->list());
  if (after->has(*region) != votes) {
    return Error{ErrorCode::kRefused,
                 fmt::format("another change came first, and the voters are now {}", names)};
  }
  fmt::print("{} {}. The voters are {}, and a version needs {} of them.\n", arguments.region,
             votes ? "votes now" : "no longer votes", names, after->majority());
  if (before->size() == 5 && after->size() == 4)
    fmt::print("Four voters can lose one hub or disk at a time, where five could lose two.\n");
  return {};
}

Status RunPromote(const Arguments& arguments) { return SetVote(arguments, true); }
Status RunDemote(const Arguments& arguments) { return SetVote(arguments, false); }

void AddChange(CommandLine& line, const char* name, Status (*run)(const Arguments&),
               const char* meaning) {
  auto [command, arguments] = line.Add(name, run, meaning, "my-run --region south");
  command.AddFolder(arguments.dir);
  command.Add("--region", &arguments.region, "The region").Required();
  AddAccessOptions(command, arguments);
  command.Add("--wait-s", &arguments.wait_s, "How long to wait for hubs to catch up").ShowDefault();
}

}  // namespace

void AddVoters(CommandLine& line) {
  AddChange(line, "promote", RunPromote, "Give a region a vote, while the run goes on");
  AddChange(line, "demote", RunDemote, "Take a region's vote away, also if its hub is dead");
}

}  // namespace headwater
