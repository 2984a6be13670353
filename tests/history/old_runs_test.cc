// What a hub with an empty disk does in a run that has many chapters.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

TEST(OldRuns, AnEmptyHeadGetsACheckpointThoughEachIsSoonDeleted) {
  ScriptedRun run({.history = 0});
  for (RegionId region = 0; region < 3; ++region) {
    run.config(region).checkpoint_every = 1;
    run.config(region).beat = BeatKind::kFastest;
    run.world().region(region).bytes_per_s *= 100;
    for (RegionId peer = 0; peer < 3; ++peer)
      run.world().link(region, peer).delay = std::chrono::milliseconds(1);
  }
  ASSERT_TRUE(run.Advance(20));
  for (int disk = 0; disk < 10; ++disk) {
    run.ReplaceDisk(2);
    ASSERT_TRUE(run.Until([&] { return run.head(2).agreement().voting(); }, 10)) << disk;
  }
}

TEST(OldRuns, AnEmptyHeadWorksBeforeItHasTheOldEntriesAndVotesAfter) {
  for (const bool is_spare : {false, true}) {
    SCOPED_TRACE(is_spare);
    ScriptedRun run({.spares = is_spare});
    ASSERT_TRUE(run.Until([&] { return run.version() >= 600; }, 2000));
    run.world().machine(2).head = is_spare ? 1 : 0;
    // For now, no peer can read these.
    for (std::uint64_t index = 100; index < 450; ++index) {
      for (const RegionId peer : {0, 1})
        run.world().machine(peer).disk.journal.manifests[index].clear();
    }
    run.ReplaceDisk(2);
    const Agreement& agreement = run.head(2).agreement();
    const Ledger& ledger = agreement.ledger();
    run.Watch([&](RegionId /*region*/) {
      ASSERT_TRUE(ledger.lacked_chapters().empty() || !agreement.may_vote());
    });
    ASSERT_TRUE(run.Until([&] { return run.head(2).serving() && run.head(2).incarnation() != 0; }));
    ASSERT_TRUE(run.Until([&] { return run.ledger().standing(2).judged >= 3; }));
    EXPECT_GT(ledger.lacked_chapters().size() * ledger.chapter_entries(), 300);
    EXPECT_EQ(ledger.Lookup({0, 1, 1}), Verdict::kApplied);

    for (std::uint64_t index = 100; index < 450; ++index)
      run.world().machine(index % 2).disk.journal.manifests[index] =
          *run.ledger().ReadBytes(index + 1);
    ASSERT_TRUE(run.Until([&] { return agreement.voting(); }, 600));
    for (std::uint64_t index = 1; index <= ledger.size(); ++index)
      ASSERT_EQ(*ledger.ReadBytes(index), *run.ledger().ReadBytes(index));
  }
}

TEST(OldRuns, AHubStartsThoughItsDiskHasLostTheEntriesBeforeItsSnapshot) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(30));
  run.Kill(2);
  Disk& disk = run.world().machine(2).disk;
  for (std::uint64_t index = 1; index <= disk.journal.snapshot.index; ++index)
    disk.flipped_entries.insert(index);
  run.Start(2);
  EXPECT_TRUE(run.Until([&] { return run.head(2).serving() && disk.flipped_entries.empty(); }));
}

}  // namespace
}  // namespace headwater::sim
