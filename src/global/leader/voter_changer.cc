#include "global/leader/voter_changer.h"

#include <fmt/format.h>

#include <utility>

#include "config/voter_change.h"
#include "global/leader/grants.h"

namespace headwater {
namespace {

// Versions stand still for two of their periods and this, at most.
constexpr Duration kLeastPatience = std::chrono::seconds(3);
constexpr int kRestPerPatience = 4;
// A hub on a full link may trail by so many for as long as versions come.
constexpr std::uint64_t kFewVersions = 8;

// As Tenancy::Sign wrote it.
std::uint32_t MachineOf(const proto::Report& report) {
  return static_cast<std::uint32_t>((report.nonce() - 1) % (1U << kMachineBits));
}

bool CanVote(const proto::Report& report) { return !report.disk_failing(); }

}  // namespace

bool VoterChanger::Review(bool cut_is_open, double version_s, std::uint64_t revision, Instant now) {
  const proto::Order::Vote* next = nullptr;
  std::map<RegionId, std::string> obstacles;
  for (const auto& [hub, order] : OpenOrders(roster_, ledger_, proto::Order::kVote)) {
    const proto::Order::Vote& wish = order.vote();
    // While versions come, a hub may always lack the newest.
    std::string obstacle = Obstacle(wish, now < rests_until_ ? Lag::kNone : Lag::kLittle);
    if (!obstacle.empty()) {
      obstacles[hub] = std::move(obstacle);
    } else if (next == nullptr) {
      next = &wish;
    }
  }
  if (!holds_cuts_ || cut_is_open) moved_at_ = now;
  holds_cuts_ = next != nullptr;
  due_.reset();
  const bool ready = next != nullptr && !cut_is_open && Obstacle(*next, Lag::kNone).empty();
  const bool asks = ready && !asked_after_;
  asked_after_ = ready ? std::optional(asked_after_.value_or(revision)) : std::nullopt;
  if (ready && Answered(*next)) due_ = Grant(*next);
  const Duration patience = kLeastPatience + FromSeconds(2 * version_s);
  if (now >= moved_at_ + patience) rests_until_ = now + kRestPerPatience * patience;
  return std::exchange(obstacles_, obstacles) != obstacles || asks;
}

std::string VoterChanger::waits_for(RegionId hub) const {
  return obstacles_.contains(hub) ? obstacles_.at(hub) : "";
}

bool VoterChanger::Ready(RegionId region, Lag lag) const {
  if (!roster_.live(region)) return false;
  const proto::Report& report = roster_.report(region);
  // One that has yet to learn of the last change may then have to recover.
  const std::vector<std::uint64_t>& changed_at = ledger_.seating().changed_at;
  if (!changed_at.empty() && report.whole_at() < changed_at.back()) return false;
  if (report.whole_at() == 0 || report.leaving() || report.moves() || report.disk_failing() ||
      MachineOf(report) >= kMaxStripes + kMaxSpares) {
    return false;
  }
  const VersionNumber newest = ledger_.version().value();
  if (lag == Lag::kLittle) return report.applied().number() + kFewVersions >= newest;
  const LedgerIndex needed = std::max<LedgerIndex>(ledger_.IndexOf(newest), ledger_.tip().pins_at);
  return report.current() && report.whole_at() >= needed;
}

std::string VoterChanger::Obstacle(const proto::Order::Vote& wish, Lag lag) const {
  if (const Status allowed = CheckVoterChange(config_, wish.region(), wish.votes()); !allowed.ok())
    return allowed.error().message;
  constexpr const char* kMust = "must run, keep up, and hold the ledger and every pinned version";
  // A head that a spare has replaced may still report.
  const bool has_grant =
      roster_.report(wish.region()).nonce() == ledger_.standing(wish.region()).nonce;
  if (wish.votes() && !(has_grant && Ready(wish.region(), lag)))
    return fmt::format("the hub of {} {}", config_.regions[wish.region()].name, kMust);
  const Voters voters = config_.voters().Toggled(wish.region());
  std::vector<RegionId> unready = voters.list();
  std::erase_if(unready, [&](RegionId region) { return Ready(region, lag); });
  if (voters.size() - unready.size() >= voters.majority())
    return roster_.MajorityHas(CanVote) ? ""
                                        : "a majority of the present voters must be able to vote";
  return fmt::format("{} of the {} new voters {}, and these don't: {}", voters.majority(),
                     voters.size(), kMust, RegionNames(config_, unready));
}

bool VoterChanger::Answered(const proto::Order::Vote& wish) const {
  const auto answers = [this](const proto::Report& report) {
    return CanVote(report) && report.ballot() == ballot_ && report.revision() > asked_after_;
  };
  const Voters voters = config_.voters().Toggled(wish.region());
  return roster_.MajorityHas(answers) && std::ranges::count_if(voters.list(), [&](RegionId region) {
                                           return Ready(region, Lag::kNone) &&
                                                  answers(roster_.report(region));
                                         }) >= voters.majority();
}

VoterChange VoterChanger::Grant(const proto::Order::Vote& wish) const {
  VoterChange change{.voters = config_.voters().Toggled(wish.region())};
  for (const RegionId region : change.voters.list()) {
    if (Ready(region, Lag::kLittle)) change.heads[region] = MachineOf(roster_.report(region));
  }
  return change;
}

}  // namespace headwater
