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
#include "work/size_limit.h"

namespace headwater {

struct Contribution {
  std::string member;
  Stride stride;
  double steps = 1;            // Positive.
  double size = 0;             // The root mean square of its changes to the parameters.
  Unit unit = Unit::kUnknown;  // Of the stride's tokens.
  double weights = 0;          // The root mean square of the parameters themselves.
  double step = 0;             // The size of a single step, if that is known.
  bool restarted = false;      // It is the first work of a site's process.
};

// The work is multiplied by all three, and by the scale of its round.
struct Weight {
  double claim = 0;
  double cap = 1;    // Below 1 if its member is very slow.
  double limit = 1;  // Below 1 if it is far larger than its peers'.
};

class Weigher {
 public:
  // Whether a member that delivered nothing in this round is still expected to.
  using Expected = std::function<bool(const std::string&)>;

  // `stays` tells of a member that isn't expected whether it only pauses. Without it, none does.
  explicit Weigher(Expected stays = nullptr) : stays_(std::move(stays)) {}

  // Goes on from the limit that an earlier Weigher had for this member.
  void Recall(const std::string& member, const SizeLimit& limit);
  // Before the first round: that Weigher's recent work. Of the stride, only the tokens are known.
  void Recall(const Contribution& work);
  // Forgets all but the limits, as if it had recalled those.
  void StartOver();
  // The usual size of those who work now under other Weighers, or zeros. They settle which of two
  // members is right, but only ever acquit, and only for a few rounds.
  void HearOutsiders(const StepSize& size);
  [[nodiscard]] SizeLimit LimitOf(const std::string& member) const;

  // Adds work to the open round.
  std::vector<Weight> Enter(std::span<const Contribution> work, const Expected& expected,
                            Instant now);
  // Which of it would be limited now, although its member's last work wasn't.
  [[nodiscard]] std::vector<bool> FindSuspects(std::span<const Contribution> work,
                                               const Expected& expected, Instant now) const;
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
    StepSize size;
    Instant due_by;
    std::uint64_t round = 0;  // Of its last work.
    bool working = false;
    bool recalled = false;  // It has only a size, a limit and its tokens in a step.
    bool unheard = false;   // Since its limit was recalled.
    SizeLimit limit;
  };
  // What the members show of the right size, when some work comes.
  struct Testimony {
    std::vector<const Member*> witnesses;  // Those whose sizes count.
    StepSize usual;
    StepSize usual_past;
    StepSize outsiders;
    // The rest is of the members whose last work counted in full.
    StepSize largest;  // Of the witnesses.
    bool some_are_away = false;
    bool some_pause = false;
    bool some_are_unheard = false;
    double peak = 0;           // The largest size that was ever usual.
    double steps = 0;          // The most that one of them has made,
    std::uint32_t pieces = 0;  // and has passed, while those are few.
  };

  [[nodiscard]] bool Stays(const std::string& member, const Expected& expected) const;
  [[nodiscard]] Testimony Hear(const Expected& expected) const;
  static double Limit(const Contribution& work, Member& member, const Testimony& testimony);
  // Of all who work now, or did under the last Weigher and have yet to be late.
  [[nodiscard]] std::vector<Stride> Strides(const Expected& expected) const;
  Stride InCommonUnit(const Contribution& work);
  void ForgetOtherUnits();
  void DropIdle(const Expected& expected, Instant now);
  template <typename Field>
  [[nodiscard]] std::vector<Field> OfWorking(Field Member::*field) const;

  Expected stays_;
  std::map<std::string, Member> members_;
  StepSize outsiders_;
  std::uint64_t outsiders_until_ = 0;  // A round.
  // What one of each unit is worth. Units differ only until sites have learnt the run's.
  std::map<Unit, double> worth_;
  std::uint64_t round_ = 0;
  double noise_ = 0;  // It changes only between rounds, so that a round's claims compare.
};

}  // namespace headwater
