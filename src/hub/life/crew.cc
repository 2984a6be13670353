#include "hub/life/crew.h"

#include <fmt/format.h>

#include <algorithm>

namespace headwater {
namespace {

constexpr Duration kRedial = std::chrono::milliseconds(100);

std::string StripesAre(const std::vector<StripeId>& stripes) {
  return stripes.size() == 1 ? fmt::format("stripe {} is", stripes[0])
                             : fmt::format("stripes {} are", fmt::join(stripes, ", "));
}

}  // namespace

std::string MissingStripes(const Holders& holders, const std::string& conflict) {
  std::vector<StripeId> missing;
  for (StripeId stripe = 0; stripe < holders.size(); ++stripe) {
    if (!holders[stripe]) missing.push_back(stripe);
  }
  if (missing.empty()) return "";
  return fmt::format("{} missing: {}", StripesAre(missing),
                     conflict.empty() ? "no machine that holds it is heard" : conflict);
}

Crew::Crew(const Rules& rules, std::optional<std::string> first_weights)
    : rules_(rules), first_weights_(std::move(first_weights)) {
  for (StripeId stripe = 1; stripe < rules.stripes; ++stripe) seats_[stripe];
}

bool Crew::Keeps(StripeId stripe, const Claimed& claimed, Instant now) const {
  if (!whole()) return false;
  const Seat& seat = seats_.at(stripe);
  // It has its part of this shift's rounds, which a better claimant lacks.
  if (claimed.contains({seat.machine.value(), stripe})) return true;
  // With spares, the silent machines may be forming another hub, which needs this one's sites.
  return seat.unheard_since && now - *seat.unheard_since < rules_.takeover.value_or(kLinkSilence);
}

std::vector<Crew::Relink> Crew::OnTick(const Holders& holders, const Claimed& claimed,
                                       Instant now) {
  std::vector<Relink> relinks;
  for (auto& [stripe, seat] : seats_) {
    seat.unheard_since =
        holders.at(stripe) ? std::nullopt : std::optional(seat.unheard_since.value_or(now));
    if (seat.machine == holders[stripe] || now < seat.dial_at) continue;
    if (Keeps(stripe, claimed, now)) continue;
    if (seat.machine) {
      seat = {.dial_at = now + kRedial};
    } else {
      seat.machine = holders[stripe];
    }
    relinks.push_back({stripe, seat.machine});
  }
  return relinks;
}

void Crew::OnReady(StripeId stripe, std::string first_weights) {
  Seat& seat = seats_.at(stripe);
  seat.state = State::kReady;
  seat.first_weights = std::move(first_weights);
  seat.refusal.clear();
}

void Crew::OnLost(StripeId stripe, const Error& cause, Instant now) {
  seats_.at(stripe) = {.refusal = cause.code == ErrorCode::kRefused ? cause.message : "",
                       .dial_at = now + kRedial};
}

template <typename Test>
std::vector<StripeId> Crew::Move(State to, const Test& test) {
  std::vector<StripeId> moved;
  for (auto& [stripe, seat] : seats_) {
    if (!test(seat)) continue;
    seat.state = to;
    seat.has_worked = true;
    moved.push_back(stripe);
  }
  return moved;
}

std::optional<Crew::Turn> Crew::TakeTurn() {
  using enum Turn::Kind;
  const bool all_here = Lacking().empty();
  if (last_turn_ != kEnd) {
    if (last_turn_ == kBeginWhole ? whole() : !all_here) return std::nullopt;
    last_turn_ = kEnd;
    return Turn{kEnd, Move(State::kRecalled,
                           [](const Seat& seat) { return seat.state == State::kWorking; })};
  }
  const auto is_recalled = [](const auto& each) { return each.second.state == State::kRecalled; };
  if (std::ranges::any_of(seats_, is_recalled)) return std::nullopt;
  last_turn_ = all_here ? kBeginWhole : kBeginShort;
  // A newcomer may be the very reason why the hub can't be whole.
  return Turn{last_turn_,
              Move(State::kWorking, [&](const Seat& seat) { return all_here || seat.has_worked; })};
}

bool Crew::whole() const {
  const auto works = [](const auto& each) { return each.second.state == State::kWorking; };
  return last_turn_ == Turn::Kind::kBeginWhole && std::ranges::all_of(seats_, works);
}

std::string Crew::Lacking() const {
  std::vector<StripeId> starting;
  for (const auto& [stripe, seat] : seats_) {
    if (!seat.refusal.empty()) return fmt::format("stripe {} refuses: {}", stripe, seat.refusal);
    if (seat.state == State::kStarting || seat.state == State::kRecalled) {
      starting.push_back(stripe);
    } else if (first_weights_ && seat.first_weights != first_weights_) {
      return fmt::format(
          "machines {} and {} don't have the same first weights; copy the file that `init --from` "
          "wrote to the run's folder on every machine, and restart them",
          rules_.self, seat.machine.value());
    }
  }
  return starting.empty() ? "" : StripesAre(starting) + " starting";
}

}  // namespace headwater
