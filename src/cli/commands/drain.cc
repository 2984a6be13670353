// `headwater drain` and `headwater resume`.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "client/reader/public_forms.h"
#include "ledger/drains.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  double wait_s = 300;
  bool freeze = false;
};

using Answer = Result<proto::Answer>;

constexpr Duration kPoll = std::chrono::milliseconds(100);

// How far back to look for a silent region's last work.
constexpr std::uint64_t kEntriesSearched = 1024;
// And for the newest version.
constexpr std::uint64_t kEntriesSinceVersion = 128;

struct Target {
  RegionId id = 0;
  std::string region;
  std::unique_ptr<HubChannel> channel;
  Answer answer = proto::Answer();
  std::uint64_t ordered_at = 0;
  bool heard_at_rest = false;  // By another hub, though it doesn't answer this machine.

  [[nodiscard]] bool answered() const { return answer.ok(); }
  // Whether its ledger has come as far as the command's order.
  [[nodiscard]] bool knows() const {
    return answered() && answer->rest().drains().changed_at() >= ordered_at;
  }
  // What an earlier drain has brought about doesn't count.
  [[nodiscard]] bool at_rest() const {
    return answered() && answer->rest().reached() &&
           (knows() || !IsDrained(answer->rest().drains(), id));
  }
  [[nodiscard]] std::optional<std::uint64_t> version() const {
    return answer->rest().has_version() ? std::optional(answer->rest().version()) : std::nullopt;
  }
};
using Targets = std::vector<Target>;

Result<Targets> TargetsOf(const ClusterFolder& cluster, const Arguments& arguments) {
  const auto selected = cluster.Select(arguments.region);
  HW_TRY(selected);
  Targets targets;
  for (const RegionId region : *selected) {
    const auto tls = cluster.TlsFor(region);
    HW_TRY(tls);
    auto addresses = AddressBook::Parse(cluster.SiteAddresses(region));
    HW_TRY(addresses);
    targets.push_back({region, cluster.config.regions[region].name,
                       std::make_unique<HubChannel>(*tls, *std::move(addresses),
                                                    FromSeconds(arguments.timeout_s))});
  }
  return targets;
}

Status CheckNoneIsLeftOut(const ClusterFolder& cluster, const Arguments& arguments) {
  if (!arguments.region.empty()) return {};
  return CheckListsAllMachines(cluster, FromSeconds(arguments.timeout_s));
}

// Has the ledger give the targets that level. Returns what it said before.
Result<proto::Drains> Order(const ClusterFolder& cluster, const Arguments& arguments,
                            Targets& targets, proto::DrainLevel level) {
  const Duration timeout = FromSeconds(arguments.timeout_s);
  const std::uint64_t regions = arguments.region.empty() ? kWholeRun : BitOf(targets.front().id);
  AnyHub hubs(cluster, "", timeout);
  const auto look = [&]() -> Result<proto::Drains> {
    proto::Question question;
    question.mutable_rest();
    const Answer answer = hubs.Ask(AnyHub::Proof::kMajority, question, proto::Answer::kRest);
    HW_TRY(answer);
    for (Target& target : targets) target.ordered_at = answer->rest().drains().changed_at();
    return answer->rest().drains();
  };
  Result<proto::Drains> before = look();
  HW_TRY(before);
  HW_TRY(hubs.Submit({DrainOrder(regions, level)}, timeout));
  HW_TRY(look());
  return before;
}

// Asks those that answered last time, or those that didn't. The latter may each take a timeout.
void Look(Targets& targets, bool those_that_answered, bool closes) {
  proto::Question question;
  question.mutable_rest()->set_closes(closes);
  std::vector<std::jthread> asking;
  asking.reserve(targets.size());
  for (Target& target : targets) {
    if (target.answered() != those_that_answered) continue;
    asking.emplace_back(
        [&] { target.answer = target.channel->Ask(question, proto::Answer::kRest); });
  }
}

template <typename Test>
std::string NamesWhere(const Targets& targets, const Test& test) {
  std::vector<std::string> names;
  for (const Target& target : targets) {
    if (std::invoke(test, target)) names.push_back(target.region);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

// One that has answered, and if possible isn't cut off. Null if there is none.
const Target* WitnessAmong(const Targets& targets) {
  auto found = std::ranges::find_if(targets, &Target::knows);
  if (found == targets.end()) found = std::ranges::find_if(targets, &Target::answered);
  return found == targets.end() ? nullptr : &*found;
}

Error NotYet(std::string cause) { return {ErrorCode::kUnavailable, std::move(cause)}; }

// A hub that this machine can't reach may still be making versions with the others.
Status CheckSilentAreOut(Targets& targets, HubChannel& witness) {
  if (std::ranges::all_of(targets, &Target::answered)) return {};
  proto::Question question;
  question.mutable_look()->set_cluster(true);
  const Answer answer = witness.Ask(question, proto::Answer::kPicture);
  HW_TRY(answer);
  const auto& regions = answer->picture().regions();
  std::vector<std::string> working;
  for (Target& target : targets) {
    if (target.answered() || std::cmp_greater_equal(target.id.value(), regions.size())) continue;
    const proto::HubSummary& hub = regions[static_cast<int>(target.id)].hub();
    target.heard_at_rest = hub.has_leader() && hub.at_rest();
    if (hub.has_leader() && !target.heard_at_rest) working.push_back(target.region);
  }
  if (working.empty()) return {};
  return NotYet(
      fmt::format("{} didn't answer, and isn't known to be at rest, yet takes part in the run. "
                  "Open its site_address to this machine",
                  fmt::join(working, ", ")));
}

// kUnavailable means that waiting may help. Hubs come to rest one by one, and a later one's last
// delta is news to the earlier ones.
Status CheckRest(Targets& targets, const Arguments& arguments, const Status& ordered) {
  const Target* first = WitnessAmong(targets);
  const std::string refusing = NamesWhere(targets, [](const Target& target) {
    return !target.answered() && target.answer.error().code == ErrorCode::kRefused;
  });
  if (!refusing.empty()) return Error{ErrorCode::kRefused, refusing + " refused"};
  if (first == nullptr) {
    const std::string silent = NamesWhere(targets, std::not_fn(&Target::answered));
    return Error{ErrorCode::kNotFound, ordered.ok()
                                           ? silent + " didn't answer, and so may not be at rest"
                                           : "no hub answered"};
  }
  if (!ordered.ok()) {
    return Error{ordered.error().code,
                 fmt::format("{} didn't come to rest, as the drain isn't in the ledger: {}",
                             NamesWhere(targets, &Target::answered), ordered.error().message)};
  }
  const std::string resumed = NamesWhere(targets, [](const Target& target) {
    return target.knows() && !IsDrained(target.answer->rest().drains(), target.id);
  });
  if (!resumed.empty())
    return Error{ErrorCode::kCancelled, "`headwater resume` has ended the drain of " + resumed};
  const std::string restless = NamesWhere(
      targets, [](const Target& target) { return target.answered() && !target.at_rest(); });
  if (!restless.empty()) return NotYet(restless + " didn't come to rest");
  const std::string differing = NamesWhere(targets, [&](const Target& target) {
    return target.answered() && target.version() != first->version();
  });
  if (!differing.empty()) {
    return NotYet(
        fmt::format("{} and {} didn't come to rest on the same version", first->region, differing));
  }
  if (!arguments.region.empty()) return {};
  HW_TRY(CheckSilentAreOut(targets, *first->channel));
  const std::string unclosed = NamesWhere(targets, [](const Target& target) {
    return target.answered() && target.answer->rest().unclosed();
  });
  if (!unclosed.empty()) return NotYet("no closing version has followed the work of " + unclosed);
  // Hubs that agree with each other may all be cut off from the majority.
  const auto newest = AskAcknowledged(*first->channel, FromSeconds(arguments.timeout_s));
  if (newest.ok() && !newest->closing_is_due() &&
      newest->version() == first->version().value_or(0)) {
    return {};
  }
  return NotYet("the run didn't come to rest: " +
                (newest.ok() ? "it still makes versions" : newest.error().message));
}

// The newest entries of the ledger, or none if they can't be had.
std::vector<LedgerEntry> LastEntries(HubChannel& hub, std::uint64_t count) {
  proto::Question question;
  question.mutable_find();
  const Answer found = hub.Ask(question, proto::Answer::kFindings);
  if (!found.ok()) return {};
  const std::uint64_t size = found->findings().ledger_size();
  std::vector<LedgerEntry> entries;
  for (std::uint64_t next = size - std::min(size, count) + 1; next <= size;) {
    question.mutable_entries()->set_first_index(next);
    question.mutable_entries()->set_most(kEntriesSearched);
    const Answer batch = hub.Ask(question, proto::Answer::kEntries);
    if (!batch.ok() || batch->entries().manifests().empty()) return {};
    for (const std::string& manifest : batch->entries().manifests()) {
      auto entry = EntryOf(manifest);
      if (!entry.ok()) return {};
      entries.push_back(*std::move(entry));
      ++next;
    }
  }
  return entries;
}

std::string LastWorkOf(RegionId region, const std::vector<LedgerEntry>& entries) {
  std::string last = "after its last delta in `headwater ledger`";
  for (const LedgerEntry& entry : entries) {
    for (const Judgement& judgement : entry.judgements) {
      if (judgement.delta.region != region || judgement.verdict != Verdict::kApplied) continue;
      last = fmt::format("after delta {}, which is in version {}", judgement.delta.Text(),
                         entry.version.value_or(0));
    }
  }
  return last;
}

void PrintLackingWork(const Targets& targets) {
  if (std::ranges::all_of(targets, &Target::answered)) return;
  const std::vector<LedgerEntry> entries =
      LastEntries(*WitnessAmong(targets)->channel, kEntriesSearched);
  for (const Target& target : targets) {
    if (target.answered() || target.heard_at_rest) continue;
    fmt::print(
        "The model lacks any work that {} did {}. Its hub may deliver a last delta when it "
        "returns, so drain again then.\n",
        target.region, LastWorkOf(target.id, entries));
  }
}

// The leader of a drained run keeps it unasked. Returns what to say of that, or nothing if it is
// gone.
std::string AwaitKept(HubChannel& hub, std::uint64_t mean, Instant listed_by, Instant stored_by) {
  proto::Question question;
  question.mutable_history();
  for (;; std::this_thread::sleep_for(kPoll)) {
    const Answer answer = hub.Ask(question, proto::Answer::kHistory);
    if (!answer.ok()) break;
    const proto::History& history = answer->history();
    const auto entry = std::ranges::find(history.entries(), mean,
                                         [](const auto& each) { return each.version().number(); });
    const bool is_listed = entry != history.entries().end();
    if (is_listed && entry->stored())
      return "It is kept. Once training goes on, only `headwater pin` keeps it for good.";
    if (mean < history.first_recent() || mean == history.progress().restored_at()) return "";
    if (Clock::now() >= (is_listed ? stored_by : std::min(listed_by, stored_by))) break;
  }
  return "It isn't kept so far; `headwater pin` keeps it.";
}

void PrintRunningMean(const Targets& targets, Instant listed_by, Instant stored_by) {
  HubChannel& hub = *WitnessAmong(targets)->channel;
  std::vector<LedgerEntry> entries = LastEntries(hub, kEntriesSinceVersion);
  std::erase_if(entries, [](const LedgerEntry& entry) { return !entry.version; });
  if (entries.empty() || !entries.back().closing || entries.back().outer_carry == 0) return;
  const std::uint64_t closing = entries.back().version.value_or(1);
  const std::string kept = AwaitKept(hub, closing - 1, listed_by, stored_by);
  if (kept.empty()) return;
  fmt::print(
      "Version {} holds the last steps in full. Version {} is the running mean before it, which "
      "is often better after a constant learning rate. {}\n",
      closing, closing - 1, kept);
}

std::string StateOf(const Target& target) {
  if (!target.answered()) {
    return (target.heard_at_rest ? "at rest, as another hub hears; " : "") +
           Printable(target.answer.error().message);
  }
  if (!target.at_rest()) return "not yet; `headwater status` says what it waits for";
  const std::optional<std::uint64_t> version = target.version();
  return (version ? fmt::format("at rest on version {}", *version)
                  : "at rest, with no version yet") +
         (target.knows() ? ""
                         : ". It is cut off, and learns of the drain once it hears the leader");
}

Status RunDrain(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  auto targets = TargetsOf(*cluster, arguments);
  HW_TRY(targets);
  // The others would never come to rest beside a region that goes on.
  HW_TRY(CheckNoneIsLeftOut(*cluster, arguments));
  const Instant deadline = Clock::now() + FromSeconds(arguments.wait_s);
  Status ordered = NotYet("");
  Status rest;
  for (;; std::this_thread::sleep_for(kPoll)) {
    if (!ordered.ok()) {
      const auto before =
          Order(*cluster, arguments, *targets, arguments.freeze ? proto::FROZEN : proto::DRAINED);
      ordered = before.ok() ? Status() : before.error();
    }
    Look(*targets, /*those_that_answered=*/true, /*closes=*/true);
    const auto busy = [](const Target& target) { return target.answered() && !target.at_rest(); };
    if (std::ranges::none_of(*targets, busy))
      Look(*targets, /*those_that_answered=*/false, /*closes=*/true);
    rest = CheckRest(*targets, arguments, ordered);
    if (rest.ok() || rest.error().code != ErrorCode::kUnavailable || Clock::now() >= deadline)
      break;
  }
  for (const Target& target : *targets) fmt::print("{}: {}\n", target.region, StateOf(target));
  // The hubs may have been starting at the first check.
  if (WitnessAmong(*targets) != nullptr) {
    if (Status listed = CheckNoneIsLeftOut(*cluster, arguments); !listed.ok())
      rest = std::move(listed);
  }
  if (rest.ok()) {
    PrintLackingWork(*targets);
    const Instant listed_by =
        Clock::now() + FromSeconds(cluster->config.history > 0 ? arguments.timeout_s : 0);
    if (arguments.region.empty()) PrintRunningMean(*targets, listed_by, deadline);
    return {};
  }
  if (!ordered.ok() || rest.error().code == ErrorCode::kCancelled) return rest;
  return Error{rest.error().code,
               rest.error().message + ". The drain lasts until `headwater resume`"};
}

Status RunResume(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  auto targets = TargetsOf(*cluster, arguments);
  HW_TRY(targets);
  const Result<proto::Drains> before = Order(*cluster, arguments, *targets, proto::NOT_DRAINED);
  const auto lags = [](const Target& target) { return target.answered() && !target.knows(); };
  const Instant deadline = Clock::now() + FromSeconds(arguments.timeout_s);
  for (;; std::this_thread::sleep_for(kPoll)) {
    Look(*targets, /*those_that_answered=*/true, /*closes=*/false);
    if (!before.ok() || std::ranges::none_of(*targets, lags) || Clock::now() >= deadline) break;
  }
  for (const Target& target : *targets) {
    std::vector<std::string> words;
    if (before.ok()) {
      const char* outcome = target.knows() ? "resumed" : "it resumes once it hears the leader";
      words.emplace_back(IsDrained(*before, target.id) ? outcome : "it wasn't drained");
    }
    if (!target.answered()) words.push_back(StateOf(target));
    if (!words.empty()) fmt::print("{}: {}\n", target.region, fmt::join(words, "; "));
  }
  HW_TRY(before);
  if (before->regions() != 0 &&
      (arguments.region.empty() || IsDrained(*before, targets->front().id)))
    return {};
  return Error{ErrorCode::kRefused,
               "nothing was drained; `headwater status` says whether the run advances"};
}

}  // namespace

void AddDrain(CommandLine& line) {
  auto [drain, arguments] = line.Add(
      "drain", RunDrain, "Until `resume`, take only the work of sites that leave", "my-run");
  AddReaderOptions(drain, arguments);
  drain.Add("--freeze", &arguments.freeze, "Refuse that work too, and all that is not yet judged");
  drain.Add("--wait-s", &arguments.wait_s, "How long to wait for the run to come to rest")
      .Between(0, 86'400)
      .ShowDefault();

  auto [resume, resumed] =
      line.Add("resume", RunResume, "Take updates again after a drain", "my-run");
  AddReaderOptions(resume, resumed);
}

}  // namespace headwater
