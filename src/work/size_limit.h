// Bounds what one member can do to the model, by the size of its peers' work and of its own before.
#pragma once

#include <span>

#include "proto/manifest.pb.h"

namespace headwater {

// The size of some steps, in a form that compares with other numbers of steps. Steps that agree add
// up with their number, and steps of noise with its root.
struct StepSize {
  double if_agreeing = 0;
  double if_noise = 0;

  static StepSize Of(double size, double steps);
  // The larger of the two sizes that so many such steps could have.
  [[nodiscard]] double For(double steps) const;
  // Whether that would be limited beside this, however long the pieces of either are.
  [[nodiscard]] bool IsFarBelow(const StepSize& other) const;
};

// The lower median of those that aren't zero. So of two members the smaller sets the size, and a
// change that all make in one round limits nobody.
StepSize UsualSize(std::span<const StepSize> members);

// What the size of a model's weights is taken to be, at least. It may begin as zeros.
inline constexpr double kLeastWeights = 0.02;

// One member's. All that it knows is in its record, from which another process can go on.
class SizeLimit {
 public:
  // A piece of work. Its size and steps are positive.
  struct Piece {
    double size = 0;
    double steps = 1;
    double step = 0;  // The size of one of those steps, if that is known.
  };

  SizeLimit() = default;
  // A record with figures that no limit can have counts as empty.
  explicit SizeLimit(const proto::SizeRecord& record);

  // Of two members that differ from the start, either may be wrong. Returns what to Judge this work
  // by: the `usual` size, times the lead that this member had when they met. That is unless their
  // steps are so large beside the `weights` that the smaller is the more likely to be right.
  StepSize BesideOnePeer(const Piece& work, const StepSize& usual, const SizeLimit& peer,
                         double weights);
  void BesideSeveralPeers() { record_.clear_lead(); }
  // Call before Judge if the member has peers. A member that began alone, or passed once by luck,
  // has a past that proves nothing. Its past is proven once it has worked at its peers' size.
  void CompareWithPeers(const Piece& work, const StepSize& usual);
  // What to multiply this work by: 1, unless it is far larger than both its peers' and its own
  // recent work. Then it is cut to the larger of those. `usual` counts this work too, and
  // `usual_past` is of the same members' pasts.
  double Judge(const Piece& work, const StepSize& usual, const StepSize& usual_past);
  // In place of Judge, for a member that was limited, while all who could acquit it are away.
  double Uphold(const Piece& work);
  // In place of Judge, while no peer works. Only those that pause can limit it, by the largest size
  // that was ever usual among them, since they may be about to change theirs. Without any, it is 0.
  // That size is known from the first `known_steps` of a schedule, which may still be warming up.
  double JudgeAlone(const Piece& work, double paused_peak, double known_steps);
  // Whether no peer works or pauses. A later judge has no other way to know that they have left.
  void SetAlone(bool alone) { record_.set_alone(alone); }
  // Call after Judge has cut this work beside peers. A rate that was once plainly wrong is no next
  // phase later, when a schedule has brought it under the run's `peak`. `age` is the most pieces
  // that one of its peers has passed.
  void NoteExcess(const Piece& work, double peak, std::uint32_t age);
  // Its next process may have been mended.
  void ForgetExcess() { record_.clear_wrong(); }
  // Whether its limit stands while its peers are away. They may have been ending a decay, so any
  // size that was once usual is open to it. Once they have left, so are somewhat larger ones, and a
  // single peer that it was never like may have been the wrong one.
  [[nodiscard]] bool IsWrongForAnyPhase(const Piece& work, double peak, bool peers_pause) const;

  // Whether the last work was cut.
  [[nodiscard]] bool was_limited() const { return record_.limited_steps() > 0; }
  [[nodiscard]] StepSize past() const { return {record_.if_agreeing(), record_.if_noise()}; }
  [[nodiscard]] const proto::SizeRecord& record() const { return record_; }
  // Whether the two judge so alike that one's record will do for the other.
  [[nodiscard]] bool IsLike(const SizeLimit& other) const;

 private:
  // What the peers' work and its own past would be, in as many steps as this work has.
  struct Room {
    double peers = 0;
    double past = 0;
  };
  [[nodiscard]] Room RoomFor(const Piece& work, const StepSize& usual,
                             const StepSize& usual_past) const;
  void SetPast(const StepSize& past);

  // Until it has passed, its past is only what it was last cut to.
  proto::SizeRecord record_;
};

}  // namespace headwater
