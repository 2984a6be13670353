// Walks the runs of all ranks' updates together. With hundreds of ranks, a search of each for every
// run would cost more than the sums.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/runs.h"
#include "region/update.h"

namespace headwater::regional {

class RunFinder {
 public:
  // It finds the runs that intersect `values`. `updates` must outlive it.
  RunFinder(std::span<const WeightedUpdate> updates, const Range& values) {
    const auto is_past = [&](const EncodedChunk::Run& run) {
      return run.range.end() <= values.first;
    };
    for (const WeightedUpdate& update : updates) {
      for (const StagedPart& part : update.parts) {
        const auto chunk = std::ranges::partition_point(
            part.chunks, [&](const EncodedChunk& each) { return is_past(each.runs.back()); });
        if (chunk == part.chunks.end()) continue;
        const auto run = std::ranges::partition_point(chunk->runs, is_past);
        if (run->range.first >= values.end()) continue;
        cursors_.push_back(
            {run->range.first, &update, {chunk, part.chunks.end()}, {run, chunk->runs.end()}});
      }
    }
  }

  // Calls visit(update, run, codes) on those that begin before `end` and haven't been visited.
  template <typename Visit>
  void VisitBefore(std::uint64_t end, const Visit& visit) {
    for (Cursor& cursor : cursors_) {
      for (; cursor.first < end; cursor.Advance()) {
        const EncodedChunk::Run& run = cursor.runs.front();
        visit(*cursor.update, HeldRun{run.range, run.gaps},
              run.bytes.Of(cursor.chunks.front().body));
      }
    }
  }

 private:
  // What is left of one rank's part.
  struct Cursor {
    std::uint64_t first;  // Of the next run.
    const WeightedUpdate* update;
    std::span<const EncodedChunk> chunks;
    std::span<const EncodedChunk::Run> runs;  // Of the first of them.

    void Advance() {
      runs = runs.subspan(1);
      if (runs.empty() && chunks.size() > 1) {
        chunks = chunks.subspan(1);
        runs = chunks.front().runs;
      }
      first = runs.empty() ? UINT64_MAX : runs.front().range.first;
    }
  };

  std::vector<Cursor> cursors_;
};

}  // namespace headwater::regional
