#include "mesh/finder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDialGap = 350ms;
constexpr Duration kAvoidance = 2s;
constexpr std::size_t kMaxDialsAtOnce = 24;
// Time for the favourite to answer. Asking a machine that holds another stripe costs a handshake.
constexpr std::size_t kRoundsOfFavour = 3;

}  // namespace

Finder::Finder(std::uint32_t stripe, std::uint32_t stripes, std::size_t machines)
    : order_(SearchOrder(stripe, stripes, machines)),
      machines_(machines),
      favourite_(order_.front()) {
  HW_CHECK(machines >= stripes);
}

std::vector<MachineId> Finder::Due(Instant now, std::size_t open, std::size_t wanted,
                                   std::size_t allowed) {
  if (open > 0) vain_rounds_ = turn_ = 0;
  if (now < dial_at_ || allowed == 0) return {};
  std::vector<MachineId> dials;
  if (const Machine& first = machines_[favourite_]; now >= first.avoid_until) {
    const bool answers = open + first.handshakes > 0;
    dials.assign(answers ? std::min(Missing(favourite_, open, wanted), kMaxDialsAtOnce) : 1,
                 favourite_);
  }
  if (open == 0 && ++vain_rounds_ > kRoundsOfFavour) {
    // With room for one dial, the favourite and the others take turns.
    const bool has_room = dials.size() < allowed || vain_rounds_ % 2 == 0;
    const auto other = has_room ? NextOther(now) : std::nullopt;
    if (other) dials.insert(dials.size() < allowed ? dials.end() : dials.begin(), *other);
  }
  dials.resize(std::min(dials.size(), allowed));
  if (open == 0 || !dials.empty()) dial_at_ = now + kDialGap;
  return dials;
}

std::optional<MachineId> Finder::NextOther(Instant now) {
  for (std::size_t tried = 0; tried < order_.size(); ++tried) {
    const MachineId id = order_[turn_++ % order_.size()];
    const Machine& machine = machines_[id];
    if (id != favourite_ && machine.handshakes == 0 && now >= machine.avoid_until) return id;
  }
  return std::nullopt;
}

std::size_t Finder::Missing(MachineId machine, std::size_t open, std::size_t wanted) const {
  if (machine != favourite_) wanted = 1;
  return wanted - std::min(wanted, open + machines_[machine].handshakes);
}

bool Finder::BeginHandshake(MachineId machine, std::size_t open, std::size_t wanted) {
  if (Missing(machine, open, wanted) == 0) return false;
  // The other connections need not wait for this one's round trips.
  if (machines_[machine].handshakes++ == 0 && open == 0 && machine == favourite_) dial_at_ = {};
  return true;
}

void Finder::Prefer(MachineId machine) {
  if (machine >= machines_.size()) return;
  machines_[machine].avoid_until = {};
  if (std::exchange(favourite_, machine) != machine) dial_at_ = {};
}

void Finder::Rest(MachineId machine, Instant until) {
  Prefer(machine);
  vain_rounds_ = turn_ = 0;
  dial_at_ = until;
}

void Finder::Avoid(MachineId machine, Instant now) {
  machines_[machine].avoid_until = now + kAvoidance;
}

}  // namespace headwater
