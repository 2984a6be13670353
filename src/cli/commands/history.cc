// `headwater history`, `pin`, `unpin` and `restore`.
#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "admin/any_hub.h"
#include "base/convert.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

using Entry = proto::History::Entry;
using Proof = AnyHub::Proof;

constexpr Duration kFetchPoll = std::chrono::milliseconds(200);
constexpr double kFirstTryS = 1;

struct Arguments : ReaderArguments {
  std::uint64_t version = 0;
  double wait_s = 600;
  bool json = false;
  bool rewind = false;
};

const Entry* Find(const proto::History& history, std::uint64_t version) {
  const auto found = std::ranges::find(history.entries(), version,
                                       [](const Entry& entry) { return entry.version().number(); });
  return found == history.entries().end() ? nullptr : &*found;
}

Result<proto::History> List(AnyHub& hubs, Proof proof) {
  proto::Question question;
  question.mutable_history();
  const auto answer = hubs.Ask(proof, question, proto::Answer::kHistory);
  HW_TRY(answer);
  return answer->history();
}

// Has the order settled, and then waits for the hubs' disks, until the list passes the test.
Result<proto::History> OrderUntil(AnyHub& hubs, const proto::Order& order, Instant deadline,
                                  const std::function<bool(const proto::History&)>& done) {
  HW_TRY(hubs.Submit({order}, deadline - Clock::now()));
  Result<proto::History> history = proto::History();
  const Status shown = hubs.Await(deadline, [&]() -> Result<bool> {
    history = List(hubs, Proof::kMajority);
    HW_TRY(history);
    return done(*history);
  });
  if (shown.ok() || shown.error().code != ErrorCode::kUnavailable) return history;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the ledger has it, but it isn't done in time{}; see `headwater "
                           "history` and `headwater status`",
                           history.ok() ? "" : " (" + history.error().message + ")")};
}

Json AsJson(const proto::History& history) {
  const Restore restore = FromProto(history.progress()).restore;
  Json json = {
      {"kept", Json::array()},
      {"recent", {history.first_recent(), history.applied()}},
      {"restore",
       restore.version == 0 ? Json() : Json{{"version", restore.version}, {"from", restore.from}}}};
  for (const Entry& entry : history.entries()) {
    const Version version = FromProto(entry.version());
    json["kept"].push_back(
        {{"version", version.number},
         {"digest", entry.version().has_digest() ? Json(version.digest.Hex()) : Json()},
         {"time_s", entry.time_s()},
         {"steps", entry.progress().steps()},
         {"tokens", entry.progress().tokens()},
         {"bytes", entry.bytes()},
         {"pinned", entry.pinned()},
         {"stored", entry.stored()},
         {"here", entry.here()}});
  }
  return json;
}

void PrintText(const proto::History& history) {
  constexpr const char* kRow = "{:>9}  {:<20}  {:>10}  {:>15}  {}\n";
  if (!history.entries().empty())
    fmt::print(fmt::runtime(kRow), "version", "made", "steps", "tokens", "state");
  for (const Entry& entry : history.entries()) {
    std::string state = !entry.stored() ? "being stored" : entry.pinned() ? "pinned" : "kept";
    if (entry.stored() && !entry.here()) state += ", and this hub is fetching it";
    fmt::print(fmt::runtime(kRow), entry.version().number(),
               entry.time_s() == 0 ? "" : DateOf(WallTime(std::chrono::seconds(entry.time_s()))),
               std::llround(entry.progress().steps()), entry.progress().tokens(), state);
  }
  if (history.first_recent() <= history.applied()) {
    fmt::print("Versions {} to {} are recent: each can be exported or pinned for now.\n",
               history.first_recent(), history.applied());
  } else {
    fmt::print("This hub is catching up, and has no recent versions; `--region` asks another.\n");
  }
  if (const Restore restore = FromProto(history.progress()).restore; restore.version != 0) {
    fmt::print("Version {} restored version {}.\n", restore.version, restore.from);
  }
}

Status RunHistory(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  const auto history = List(hubs, Proof::kOrWarning);
  HW_TRY(history);
  if (arguments.json) {
    fmt::print("{}\n", OneLine(AsJson(*history)));
  } else {
    PrintText(*history);
  }
  return {};
}

bool HoldsPin(const ClusterFolder& cluster, const Arguments& at_hub) {
  AnyHub hub(cluster, at_hub.region, FromSeconds(at_hub.timeout_s));
  const auto history = List(hub, Proof::kNone);
  const Entry* entry = history.ok() ? Find(*history, at_hub.version) : nullptr;
  // Stripes that haven't come that far have yet to say what they lack.
  return entry != nullptr && entry->pinned() && entry->here() &&
         history->applied() >= at_hub.version;
}

// The ledger says only that a majority once stored it, and disks may have been replaced since.
Status AwaitPinOnMajority(const ClusterFolder& cluster, const Arguments& arguments,
                          const Voters& voters, Instant deadline) {
  const std::vector<RegionId> replicas = voters.list();
  std::atomic<std::size_t> holders = 0;
  const auto has_majority = [&] { return holders > replicas.size() / 2; };
  std::vector<std::jthread> askers;
  for (const RegionId replica : replicas) {
    if (replica >= cluster.config.regions.size()) continue;
    Arguments at_hub = arguments;
    at_hub.region = cluster.config.regions[replica].name;
    askers.emplace_back([&, at_hub]() mutable {
      // The command waits for the last try at a silent replica, so those begin short.
      at_hub.timeout_s = std::min(kFirstTryS, arguments.timeout_s);
      for (const Instant began = Clock::now(); !HoldsPin(cluster, at_hub);) {
        const double grown_s =
            ToSeconds(std::min(2 * (Clock::now() - began), deadline - Clock::now()));
        at_hub.timeout_s = std::min(std::max(kFirstTryS, grown_s), arguments.timeout_s);
        if (has_majority() || Clock::now() >= deadline) return;
        std::this_thread::sleep_for(kFetchPoll);
      }
      ++holders;
    });
  }
  askers.clear();
  if (has_majority()) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("version {} is pinned, but only {} of {} replicas confirm that they "
                           "have it; see `headwater status`, and replace no disk meanwhile",
                           arguments.version, holders.load(), replicas.size())};
}

Status SetPin(const Arguments& arguments, bool pin) {
  const Instant deadline = Clock::now() + FromSeconds(arguments.wait_s);
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s),
              pin ? HubFinder::Need{arguments.version} : HubFinder::Need());
  const auto done = [&](const proto::History& history) {
    const Entry* entry = Find(history, arguments.version);
    return pin ? entry != nullptr && entry->pinned() && entry->stored()
               : entry == nullptr || !entry->pinned();
  };
  const auto before = List(hubs, Proof::kMajority);
  HW_TRY(before);
  const auto after =
      done(*before) ? before : OrderUntil(hubs, PinOrder(arguments.version, pin), deadline, done);
  HW_TRY(after);
  if (pin) {
    const Result<Voters> voters = hubs.AskVoters();
    HW_TRY(voters);
    HW_TRY(AwaitPinOnMajority(*cluster, arguments, *voters, deadline));
  }
  if (done(*before)) {
    return Error{ErrorCode::kInvalid, fmt::format("version {} is {}", arguments.version,
                                                  pin ? "pinned already" : "not pinned")};
  }
  fmt::print("Version {} is {}.\n", arguments.version,
             pin ? "pinned, and stored on a majority" : "no longer pinned");
  if (!pin && Find(*after, arguments.version) != nullptr) {
    fmt::print(
        "It is still kept, and takes its room, until newer ones fill the run's `history`.\n");
  }
  return {};
}

Status RunPin(const Arguments& arguments) { return SetPin(arguments, true); }
Status RunUnpin(const Arguments& arguments) { return SetPin(arguments, false); }

bool IsAnyFrozen(AnyHub& hubs) {
  proto::Question question;
  question.mutable_rest();
  const auto answer = hubs.Ask(Proof::kNone, question, proto::Answer::kRest);
  return answer.ok() && answer->rest().drains().frozen() != 0;
}

Status RunRestore(const Arguments& arguments) {
  const Instant deadline = Clock::now() + FromSeconds(arguments.wait_s);
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s), {arguments.version});
  const auto before = List(hubs, Proof::kMajority);
  HW_TRY(before);
  const proto::Order order = RestoreOrder(arguments.version, arguments.rewind);
  const auto after = OrderUntil(hubs, order, deadline, [&](const proto::History& history) {
    const std::uint64_t made = history.progress().restored_at();
    return made > before->progress().restored_at() && history.applied() >= made;
  });
  HW_TRY(after);
  const Restore restore = FromProto(after->progress()).restore;
  const bool rewound = after->progress().rewinds() != before->progress().rewinds();
  if (restore.from != arguments.version || (arguments.rewind && !rewound)) {
    return Error{ErrorCode::kRefused,
                 fmt::format("another restore came first: version {} restored version {}",
                             restore.version, restore.from)};
  }
  if (IsAnyFrozen(hubs)) {
    fmt::print(stderr,
               "note: the drained regions are frozen: until `headwater resume`, a site that leaves "
               "loses its "
               "work. Sites that stay hand in their steps from now on after that.\n");
  }
  fmt::print(
      "Version {} has the weights and momentum of version {}. To undo that, restore version {}.\n",
      restore.version, restore.from, after->undo());
  if (rewound)
    fmt::print("The run counts its steps and tokens from version {} again.\n", restore.from);
  return {};
}

std::pair<Command, Arguments&> AddChange(CommandLine& line, const char* name,
                                         Status (*run)(const Arguments&), const char* meaning) {
  auto [command, arguments] = line.Add(name, run, meaning, "my-run 32");
  AddReaderOptions(command, arguments);
  command.Add("VERSION", &arguments.version, "Its number").Required();
  command.Add("--wait-s", &arguments.wait_s, "How long to wait for the hubs' disks").ShowDefault();
  return {command, arguments};
}

}  // namespace

void AddHistory(CommandLine& line) {
  auto [history, arguments] =
      line.Add("history", RunHistory, "List the versions that are kept", "my-run");
  AddReaderOptions(history, arguments);
  history.Add("--json", &arguments.json, "Print one line of JSON");
  AddChange(line, "pin", RunPin, "Keep a version until it is unpinned");
  AddChange(line, "unpin", RunUnpin, "Let a pinned version go");
  auto [restore, restored] =
      AddChange(line, "restore", RunRestore, "Make a new version with the weights of a kept one");
  restore.Add("--rewind", &restored.rewind,
              "Take the run's steps and tokens back too, so that sites' schedules repeat");
}

}  // namespace headwater
