#include "admin/any_hub.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/printable.h"
#include "base/try.h"
#include "monitor/picture_json.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 50ms;
constexpr Duration kProofLasts = 3s;
// A hub that has frozen must not use up a long timeout before the others have had a turn.
constexpr Duration kFirstTurn = 10s;
constexpr std::size_t kOrdersAtOnce = 32;

bool MayPassElsewhere(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kCorrupt;
}

// One turn for each hub.
struct Round {
  std::set<std::string> addresses;
  std::vector<std::string> causes;
  bool had_majority = false;

  void Note(const std::string& address, const std::string& cause) {
    addresses.insert(address);
    if (std::ranges::count(causes, cause) == 0) causes.push_back(cause);
  }
  [[nodiscard]] std::string text() const { return fmt::to_string(fmt::join(causes, "; ")); }
};

}  // namespace

AnyHub::AnyHub(const ClusterFolder& cluster, std::string region, Duration timeout,
               HubFinder::Need need)
    : cluster_(cluster),
      region_(std::move(region)),
      timeout_(timeout),
      patience_(std::min(timeout, kFirstTurn)),
      need_(need) {}

Status AnyHub::With(Proof proof, const std::function<Status(HubChannel&)>& attempt) {
  const auto regions = cluster_.Select(region_);
  HW_TRY(regions);
  const Instant deadline = std::min(Clock::now() + timeout_, awaited_until_);
  std::optional<HubFinder> finder;
  for (Round round;;) {
    const bool needs_proof =
        proof == Proof::kMajority || (proof == Proof::kOrWarning && !has_warned_);
    if (!hub_) {
      if (!finder) finder.emplace(cluster_, *regions, timeout_);
      const std::optional<HubFinder::Hub> found = finder->FindServing(need_, round.addresses);
      if (round.addresses.empty() && !found)
        return finder->Failure(cluster_, "no hub can answer; check `headwater status`");
      if (round.addresses.empty() || (found && (found->led || !needs_proof))) {
        HW_TRY(Dial(found.value()));
      } else if (needs_proof && proof == Proof::kOrWarning && !round.had_majority) {
        fmt::print(stderr, "warning: {}\n", Printable(round.text()));
        has_warned_ = true;
      } else if (Clock::now() >= deadline) {
        return Error{ErrorCode::kUnavailable, round.text()};
      } else {
        std::this_thread::sleep_for(4 * kPause);
      }
      if (hub_) continue;
      round = {};
      patience_ = timeout_;
      continue;
    }
    Status status = needs_proof ? Confirm() : Status();
    round.had_majority = round.had_majority || status.ok();
    if (status.ok()) status = attempt(*hub_);
    origin_ = hub_->origin();
    if (status.ok() || !MayPassElsewhere(status.error())) return status;
    round.Note(found_.value().address, status.error().message);
    hub_.reset();
  }
}

Status AnyHub::Dial(const HubFinder::Hub& found) {
  auto address = AddressBook::Parse(found.address);
  HW_TRY(address);
  found_ = found;
  hub_.emplace(found.tls, *std::move(address), patience_, origin_);
  hub_->set_allow_old(need_.allow_old);
  Doubt();
  return {};
}

Status AnyHub::Confirm() {
  if (confirmed_at_) return {};
  Error failure{ErrorCode::kUnavailable,
                "it hears no leader, which takes a majority of the voters"};
  if (found_.value().led) {
    const auto acknowledged = AskAcknowledged(hub_.value(), timeout_);
    if (acknowledged.ok()) {
      confirmed_at_ = Clock::now();
      return {};
    }
    failure = acknowledged.error();
    if (!MayPassElsewhere(failure)) return failure;
  }
  return Error{failure.code, fmt::format("the hub of {} may be behind the run: {}",
                                         cluster_.config.regions[region()].name, failure.message)};
}

Result<proto::Answer> AnyHub::Ask(Proof proof, const proto::Question& question,
                                  proto::Answer::KindCase expected) {
  proto::Answer answer;
  HW_TRY(With(proof, [&](HubChannel& hub) -> Status {
    Result<proto::Answer> given = hub.Ask(question, expected);
    HW_TRY(given);
    answer = *std::move(given);
    return {};
  }));
  return answer;
}

Result<Voters> AnyHub::AskVoters() {
  proto::Question question;
  question.mutable_voters();
  const auto answer = Ask(Proof::kMajority, question, proto::Answer::kVoters);
  HW_TRY(answer);
  return Voters{answer->voters().changes(), answer->voters().regions()};
}

Result<std::uint64_t> AnyHub::AskLedgerSize() {
  proto::Question question;
  question.mutable_find();
  const auto answer = Ask(Proof::kMajority, question, proto::Answer::kFindings);
  HW_TRY(answer);
  return answer->findings().ledger_size();
}

Status AnyHub::Submit(std::list<proto::Order> orders, Duration patience, const OnWait& on_wait) {
  const Result<std::uint64_t> seen = AskLedgerSize();
  HW_TRY(seen);
  for (proto::Order& order : orders) order.set_seen(*seen);
  std::string cause;
  while (!orders.empty()) {
    const std::size_t open = orders.size();
    Status moved = Await(Clock::now() + patience, [&]() -> Result<bool> {
      const Result<std::string> said = Repeat(orders);
      if (!said.ok() && said.error().code != ErrorCode::kUnavailable) return said.error();
      if (orders.size() < open) return true;
      cause = said.ok() ? *said : said.error().message;
      if (on_wait) on_wait(cause);
      return false;
    });
    if (moved.ok()) continue;
    if (moved.error().code != ErrorCode::kUnavailable) return moved;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("it isn't done in time{}, though it may still take effect; see "
                             "`headwater status`",
                             cause.empty() ? "" : " (" + cause + ")")};
  }
  return {};
}

Result<std::string> AnyHub::Repeat(std::list<proto::Order>& orders) {
  std::string waits_for;
  proto::Question question;
  auto order = orders.begin();
  for (std::size_t open = 0; open < kOrdersAtOnce && order != orders.end();) {
    *question.mutable_order() = *order;
    const auto answer = Ask(Proof::kMajority, question, proto::Answer::kOrder);
    HW_TRY(answer);
    const proto::OrderState& state = answer->order();
    if (state.stage() == proto::OrderState::SETTLED) {
      order = orders.erase(order);
      continue;
    }
    if (state.stage() == proto::OrderState::LATE) order->set_seen(state.ledger_size());
    waits_for = state.waits_for();
    ++order;
    ++open;
  }
  return waits_for;
}

void AnyHub::Pause() {
  std::this_thread::sleep_for(kPause);
  if (confirmed_at_ && Clock::now() >= *confirmed_at_ + kProofLasts) Doubt();
}

Status AnyHub::Await(Instant deadline, const std::function<Result<bool>()>& is_done) {
  for (;; Pause()) {
    awaited_until_ = deadline;
    const Result<bool> done = is_done();
    awaited_until_ = Instant::max();
    if (done.ok() && *done) return {};
    if (!done.ok() && done.error().code != ErrorCode::kUnavailable) return done.error();
    if (Clock::now() >= deadline) return Error{ErrorCode::kUnavailable, "it isn't done in time"};
  }
}

}  // namespace headwater
