#include "hub/life/crew.h"

#include <fmt/format.h>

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

Crew::Crew(MachineId self, std::uint32_t stripes, std::optional<std::string> first_weights)
    : self_(self), first_weights_(std::move(first_weights)) {
  for (StripeId stripe = 1; stripe < stripes; ++stripe) seats_[stripe];
}

std::vector<Crew::Relink> Crew::OnTick(const Holders& holders, Instant now) {
  std::vector<Relink> relinks;
  for (auto& [stripe, seat] : seats_) {
    if (seat.machine == holders.at(stripe) || now < seat.dial_at) continue;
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
  seat = {.machine = seat.machine, .ready = true, .first_weights = std::move(first_weights)};
}

void Crew::OnLost(StripeId stripe, const Error& cause, Instant now) {
  seats_.at(stripe) = {.refusal = cause.code == ErrorCode::kRefused ? cause.message : "",
                       .dial_at = now + kRedial};
}

std::string Crew::Lacking() const {
  std::vector<StripeId> starting;
  for (const auto& [stripe, seat] : seats_) {
    if (!seat.refusal.empty()) return fmt::format("stripe {} refuses: {}", stripe, seat.refusal);
    if (!seat.ready) {
      starting.push_back(stripe);
    } else if (first_weights_ && seat.first_weights != first_weights_) {
      return fmt::format(
          "machines {} and {} don't have the same first weights; copy the file that `init --from` "
          "wrote to the run's folder on every machine, and restart them",
          self_, seat.machine.value());
    }
  }
  return starting.empty() ? "" : StripesAre(starting) + " starting";
}

}  // namespace headwater
