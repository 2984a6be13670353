// What the others give up for a region, which is never more than its work is worth. The constants
// are measured in journal/cut-policy.md.
#pragma once

#include <cstddef>
#include <span>

namespace headwater {

// How the run would go if no hub needed anything of the others.
struct UsualPace {
  double period_s = 0;
  double step_s = 0;  // A typical site's optimizer step.
  double bits = 0;    // For each value of a version's step.
  bool bits_are_fixed = false;
  double exact_share = 0;  // Of a step's bytes: those of buffers, which fewer bits don't shrink.
};

// How much longer each version may take for the sake of regions that train `tokens`, where the
// others train `other_tokens`. Any longer, and the run would be quicker without them.
double WorthS(const UsualPace& usual, double tokens, double other_tokens);

// The period in which a link can be counted on to carry this much.
double FollowS(double bytes, double link_bytes_per_s);

// A hub, as one that must receive every version's step.
struct Follower {
  double step_s = 0;  // FollowS of a step of the usual bits.
  double tokens = 0;  // Its region's, in any unit.
  bool votes = false;
  double catch_up_s = 0;  // If it is behind: the period, at the usual bits, that lets it gain.
};

struct Concession {
  double period_s = 0;  // At least.
  double step_bits = 0;
  double longest_step_s = 0;  // A Follower that needs longer falls ever further behind.
};

// The pace that gains most: it lets those hubs follow whose work is worth the slowing, and always a
// `majority` of those that vote. Hubs that are behind also get room to catch up, and those that
// are left behind get versions long enough for their work to count, if that costs little.
Concession Concede(const UsualPace& usual, std::span<const Follower> followers,
                   std::size_t majority);

// Whether a delta of these bits takes longer than `period_s` on a link that needs `usual_s` for the
// usual ones, even if the link is as quick as can be hoped.
bool Outlasts(const UsualPace& usual, double bits, double usual_s, double period_s);

// The most bits, up to the usual ones, at which a delta takes at most `limit_s` of a link
// that needs `usual_s` for the usual ones. If there are no such bits, the fewest.
double DeltaBits(const UsualPace& usual, double usual_s, double limit_s);
// The same for a sketch, which no setting binds.
double SketchBits(const UsualPace& usual, double usual_s, double limit_s);

}  // namespace headwater
