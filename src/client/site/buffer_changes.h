// What the loop has done to a rank's buffers, and the regional model doesn't hold yet.
//
// Updates have the buffers' new values, as in numeric/buffer_writes.h, so their codes can't tell
// that. Each call takes all the buffers' terms.
//
// A write that is lost is sent again, or a table would keep later writes without the earlier ones
// that they rest on. One that is only in doubt is not, since it could overwrite a later write.
// A discrete value stays the loop's own until a version has its write. Others need the means
// meanwhile, so they do only while that write is in doubt or is being sent again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "base/floats.h"
#include "base/terms.h"
#include "client/site/open_fates.h"
#include "numeric/buffer_writes.h"

namespace headwater {

class BufferChanges {
 public:
  explicit BufferChanges(std::vector<Term> terms) : terms_(std::move(terms)) {}

  // Forgets all changes up to `values`.
  void Reset(std::span<const float> values);
  // Makes `values` those of `model`, but for the writes that no version is known to have. Of those,
  // it drops the ones to a mean of several sites, which would count in full however old they are.
  // It drops all if a value isn't finite.
  void StartOver(std::span<const float> model, std::span<float> values);
  // Notes the writes that led to `values`, as the other calls do. It may take only those from
  // `first` on.
  void Notice(std::span<const float> values, std::uint64_t first = 0);
  // Turns `values` into the next update's writes.
  void Seal(std::span<float> values);
  void Follow(OpenFates fates);
  // Moves `values` onto `model`, which has settled the oldest `settled` updates.
  void Merge(std::span<const float> model, std::size_t settled, std::span<float> values);

 private:
  // What is known of a term, in 8 bytes.
  struct Standing {
    std::uint64_t update : 60 = 0;  // With its last write, while that has no fate. Else zero.
    bool rests_on_earlier : 1 =
        false;  // The hub takes that write as a change of an unconfirmed one.
    // A merge has moved it beside a write of the loop's. Unless a loss comes to explain that,
    // another site writes it too, and it is a mean.
    bool was_moved : 1 = false;
    bool is_mean : 1 = false;
  };

  [[nodiscard]] bool IsInDoubt(Standing term) const;
  [[nodiscard]] bool IsUnconfirmed(const Range& value) const;

  std::vector<Term> terms_;
  Floats last_;  // The values, as the last call left them.
  Floats unsent_;
  std::vector<Ends> unsent_ends_;
  std::deque<Floats> unsettled_;
  std::uint64_t updates_ = 0;
  OpenFates fates_;
  std::vector<Standing> standings_;
};

}  // namespace headwater
