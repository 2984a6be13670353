// What each member's work weighs in a round. A region's head weighs its sites' updates with one,
// and the leader weighs the regions' deltas, with a cut for a round. A pure state machine.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "headwater/unit.h"
#include "work/say.h"

namespace headwater {

struct Contribution {
  std::string member;
  Stride stride;
  double steps = 1;            // Positive.
  Unit unit = Unit::kUnknown;  // Of the stride's tokens.
};

// The work is multiplied by both, and by the scale of its round.
struct Weight {
  double claim = 0;
  double cap = 1;  // Below 1 if its member is very slow.
};

class Weigher {
 public:
  // Whether a member that delivered nothing in this round is still expected to.
  using Expected = std::function<bool(const std::string&)>;

  // Before the first round: an earlier Weigher's recent work, of which only the tokens count.
  void Recall(const Contribution& work);

  // Adds work to the open round.
  std::vector<Weight> Enter(std::span<const Contribution> work, const Expected& expected,
                            Instant now);
  // The members that have been delivering work.
  [[nodiscard]] std::vector<std::string> Working() const;
  // Whether one of them had work in the round that was closed last.
  [[nodiscard]] bool Delivered(const std::string& member) const {
    return members_.at(member).round + 1 == round_;
  }
  // Ends the round. Returns its scale, which leaves room for the members that work but delivered
  // nothing in it. Empty if there is no member.
  std::optional<Say> Close(const Expected& expected, Instant now);

 private:
  struct Member {
    Stride stride;  // In the common unit.
    Unit unit = Unit::kUnknown;
    Instant due_by;
    std::uint64_t round = 0;  // Of its last work.
    bool working = false;
    bool recalled = false;  // Only its tokens in a step are known.
  };

  // Of all who work now, or did under the last Weigher and have yet to be late.
  [[nodiscard]] std::vector<Stride> Strides(const Expected& expected) const;
  Stride InCommonUnit(const Contribution& work);
  void ForgetOtherUnits();
  void DropIdle(const Expected& expected, Instant now);
  template <typename Field>
  [[nodiscard]] std::vector<Field> OfWorking(Field Member::*field) const;

  std::map<std::string, Member> members_;
  // What one of each unit is worth. Units differ only until sites have learnt the run's.
  std::map<Unit, double> worth_;
  std::uint64_t round_ = 0;
  double noise_ = 0;  // It changes only between rounds, so that a round's claims compare.
};

}  // namespace headwater
