// `headwater promote` and `demote`.
#include <fmt/format.h>

#include "admin/any_hub.h"
#include "base/printable.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "config/voter_change.h"

namespace headwater {
namespace {

constexpr Duration kExplainAfter = std::chrono::seconds(3);

struct Arguments : ReaderArguments {
  double wait_s = 3600;
};

// Returns the first set after the wish's, which may be another operator's.
Result<Voters> AwaitChange(AnyHub& hubs, const proto::VoterWish& wish, Instant deadline) {
  proto::Question question;
  *question.mutable_voter_wish() = wish;
  Voters voters;
  std::string cause;
  const auto is_changed = [&]() -> Result<bool> {
    const auto answer = hubs.Ask(AnyHub::Proof::kMajority, question, proto::Answer::kElectorate);
    HW_TRY(answer);
    cause = answer->electorate().waits_for();
    if (answer->electorate().voters().changes() <= wish.changes()) return false;
    // Until a majority of the new voters has the change, they may need a demoted hub's copy.
    hubs.Doubt();
    const Result<Voters> confirmed = hubs.AskVoters();
    HW_TRY(confirmed);
    voters = *confirmed;
    return true;
  };
  const Instant explain_at = Clock::now() + kExplainAfter;
  std::string told;
  const Status changed = hubs.Await(deadline, [&] {
    Result<bool> done = is_changed();
    if (done.ok() ? *done : done.error().code != ErrorCode::kUnavailable) return done;
    if (!done.ok()) cause = done.error().message;
    if (!cause.empty() && Clock::now() >= explain_at && std::exchange(told, cause) != cause)
      fmt::print(stderr, "Waiting: {}.\n", Printable(cause));
    return done;
  });
  if (changed.ok()) return voters;
  if (changed.error().code != ErrorCode::kUnavailable) return changed.error();
  return Error{ErrorCode::kUnavailable,
               fmt::format("the change isn't confirmed within --wait-s{}{}. It may still be "
                           "under way, so see `headwater status`",
                           cause.empty() ? "" : ": ", cause)};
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
  proto::VoterWish wish;
  wish.set_region(*region);
  wish.set_votes(votes);
  wish.set_changes(before->changes);
  const Result<Voters> after = AwaitChange(hubs, wish, deadline);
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
