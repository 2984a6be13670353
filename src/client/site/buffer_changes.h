// What the loop has done to a rank's buffers, and the regional model doesn't hold yet.
//
// Updates have the buffers' new values, as in numeric/buffer_writes.h, so their codes can't tell
// that. Each call takes all the buffers' terms.
//
// A write that is lost is sent again, or a table would keep later writes without the earlier ones
// that they rest on. One that is only in doubt is not, since it could overwrite a later write.
// A value stays the loop's own until a version has its write, since a model may lack that write
// before its loss is known. Floats that other sites write too need the means meanwhile, so they
// stay only while that write is in doubt or is being sent again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/floats.h"
#include "base/terms.h"
#include "client/site/open_fates.h"
#include "numeric/buffer_writes.h"

namespace headwater {

class BufferChanges {
 public:
  // `buffers` are where each tensor lies among the terms.
  BufferChanges(std::vector<Term> terms, std::span<const Range> buffers);

  // Forgets all changes up to `values`.
  void Reset(std::span<const float> values);
  // Makes `values` those of `model`, but for the writes that no version is known to have. Of those,
  // it drops the ones that other sites have overwritten, whose later work they would erase.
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
    // The hub takes that write as a change of an unconfirmed one.
    bool rests_on_earlier : 1 = false;
    // Since its base, an update has had a write of it, and the loop has made another after that.
    bool was_sent : 1 = false;
    bool was_rewritten : 1 = false;
    // StartOver found the write in the model, where it may have hidden another site's.
    bool may_hide : 1 = false;
  };
  // One of an update's writes to a buffer.
  struct Witness {
    std::uint64_t update = 0;
    Range value;
    double written = 0;
  };
  struct Buffer {
    Range terms;
    // The newest update when a model differed in an unconfirmed value. Unless the loss of one of
    // those explains that, the buffer is shared.
    std::optional<std::uint64_t> moved_after;
    bool is_shared = false;  // Other sites write it too.
    // From the last applied update on. If the run has none of them, another site has written since.
    std::vector<Witness> witnesses;
  };

  // Notes who else writes, from what the `model` is about to make of the values.
  void NoteMoves(std::span<const float> model);
  void DropOverwritten(const Buffer& buffer, std::span<const float> model, std::span<float> values);
  void NoteWitness(Buffer& buffer, std::span<const float> values) const;
  [[nodiscard]] bool IsOverwritten(const Range& value, std::span<const float> model,
                                   bool is_shared) const;
  [[nodiscard]] bool IsLastWrite(const Range& value, std::span<const float> model) const;
  [[nodiscard]] bool IsInDoubt(Standing term) const;
  [[nodiscard]] bool IsUnconfirmed(const Range& value) const;

  std::vector<Term> terms_;
  std::vector<Buffer> buffers_;
  Floats last_;   // The values, as the last call left them.
  Floats bases_;  // What each was before the writes that are unconfirmed.
  Floats unsent_;
  std::vector<Ends> unsent_ends_;
  std::deque<Floats> unsettled_;
  std::uint64_t updates_ = 0;
  OpenFates fates_;
  std::vector<Standing> standings_;
};

}  // namespace headwater
