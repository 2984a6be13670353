// Messages stay small at the stated limits, and what goes in parts arrives whole.
#include <gtest/gtest.h>

#include <random>

#include "base/convert.h"
#include "client/site/long_batches.h"
#include "data/leased_run.h"
#include "global/leader/data_share.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

DataOptions Sets(int first, int count, std::uint64_t size, std::size_t name_bytes) {
  DataOptions options{.batch = 2 * static_cast<std::uint64_t>(count)};
  for (int set = first; set < first + count; ++set) {
    options.sets.push_back({.name = std::to_string(set), .size = size});
    options.sets.back().name.resize(name_bytes, '.');
  }
  return options;
}

TEST(Bounds, ASiteTrainsTheMostSetsWithTheLongestNamesAndReturnsToARestartedHub) {
  LeasedRun run({.tick_s = 1, .budget_mbit_s = 3});
  run.on_message = [](const auto& message) { ASSERT_LT(message.ByteSizeLong(), 100'000U); };
  LeasedRun::Site& site = run.AddSite(0, 1, Sets(0, 512, 2, 200));
  for (int first = 512; run.Finish(60) && first < 4096; first += 512)
    site.mixture = *Mixture::Open(Sets(first, 512, 2, 200), site.stock);
  ASSERT_EQ(site.trained, 2U * 4096);
  run.RestartHub(0);
  run.RunFor(25);
  site.pauses = true;
  EXPECT_EQ(site.stock.Claim().value().sets_size(), 0);
  run.Restore(1);
  run.RunFor(25);
  EXPECT_EQ(std::ranges::max(site.mixture.PassesDone(site.stock)), 0U);
}

TEST(Bounds, OnAThinLossyLinkReportsKeepToTheirShareAndEveryPassEnds) {
  for (unsigned seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    LeasedRun run({.tick_s = 0.5, .period_s = 2, .budget_mbit_s = 0.15});
    const int sets = 50 + static_cast<int>(random() % 100);
    for (std::uint32_t region = 0; region < 3; ++region)
      run.AddSite(region, 0.5 * (1 + region), Sets(0, sets, 1000, 5 + seed * 8));
    double bytes = 0;
    run.lets_through = [&](const proto::Report& report) {
      bytes += static_cast<double>(report.demand().ByteSizeLong());
      return random() % 20 != 0;
    };
    run.on_message = [](const auto& message) {
      if (message.GetTypeName() == "headwater.proto.DataClaim") return;
      ASSERT_LT(message.ByteSizeLong(), 4096U) << message.GetTypeName();
    };
    run.RunFor(static_cast<double>(random() % 100));
    run.ChangeLeader();
    ASSERT_TRUE(run.Finish(400));
    EXPECT_LT(bytes / 3 / run.now_s(), 1.1 * 150'000 / 8 / 20);
    for (int set = 0; set < sets; ++set) ASSERT_EQ(std::ranges::min(run.Marks(set, 1000)), 1);
  }
}

TEST(Bounds, AStateInSlicesGivesThePositionsAtEveryEntry) {
  std::mt19937 random(1);
  LeasedRun run({.period_s = 0.1, .budget_mbit_s = 1});
  run.AddSite(0, 0.1, Sets(0, 3, 100'000, 5));
  for (int turn = 0; turn < 12; ++turn) {
    data::Ranges barred;
    for (std::uint64_t at = 0; at < 99'000; at += 2 + random() % 200)
      barred.Add(data::Span{at, at + 1});
    proto::DataBar bar;
    bar.set_set(turn % 3);
    *(turn == 4 ? bar.mutable_places() : bar.mutable_samples()) = data::Encode(barred);
    run.Bar(bar);
    run.RunFor(5);
    if (turn % 4 == 2) run.Restore(run.ledger().version().value() - 20);
  }
  while (!run.ledger().at(run.ledger().size()).data().begins_slices()) run.RunFor(0.1);
  run.ChangeLeader();
  run.RunFor(20);
  data::Positions followed;
  int wholes = 0;
  for (std::uint64_t index = 1; index <= run.ledger().size(); ++index) {
    const proto::Manifest manifest = run.ledger().at(index);
    followed.Follow(manifest);
    wholes += manifest.data().ends_slices() ? 1 : 0;
    ASSERT_LE(manifest.data().whole().ByteSizeLong() + manifest.data().slice().size(), 1024U);
    if (manifest.data().slice().empty() && index % 16 != 0) continue;
    ASSERT_EQ(PositionsAt(run.ledger(), index)->State().SerializeAsString(),
              followed.State().SerializeAsString());
  }
  EXPECT_GE(wholes, 3);
}

TEST(Bounds, ReportsOfManyBarsKeepToTheBudget) {
  constexpr std::size_t kBudgetBytes = 150'000 / 8;  // Of each second, for two hubs' reports.
  ClusterConfig config;
  config.regions.resize(3);
  config.regions[0].budget_mbit_s = 0.15;
  ReportPacer pacer;
  proto::Report whole;
  for (std::int64_t sample = 0; sample < 50'000; ++sample) {
    if (sample % 200 == 0) whole.mutable_demand()->add_bars();
    whole.mutable_demand()->mutable_bars()->rbegin()->add_samples(1 + sample);
  }
  std::size_t sent = 0;
  for (Instant now; now < Instant() + 60s; now += 100ms) {
    proto::Report report = whole;
    if (pacer.Admit(report, /*votes=*/true, DataBytesPerS(config), now))
      sent += report.ByteSizeLong();
  }
  EXPECT_LT(2 * sent, 60 * kBudgetBytes / 8);
  EXPECT_GT(2 * sent, 60 * kBudgetBytes / 20);
}

TEST(Bounds, AnOfferOfManyTensorsIsRarelyRepeatedAndTheLeaderKeepsIt) {
  ClusterConfig config;
  config.regions.push_back({.name = "a", .replica = true});
  proto::Report whole;
  whole.set_nonce(1);
  whole.set_bytes_per_s(10'000);
  for (int tensor = 0; tensor < 2000; ++tensor)
    whole.mutable_offer()->mutable_model()->add_tensors()->set_name(std::string(50, 'w'));
  ReportPacer pacer;
  HubRoster roster(config, Instant());
  std::size_t sent = 0;
  for (Instant now; now < Instant() + 60s; now += 100ms) {
    proto::Report report = whole;
    if (!pacer.Admit(report, /*votes=*/true, 1000, now)) continue;
    sent += report.ByteSizeLong();
    roster.Take(0, report, now);
    ASSERT_EQ(roster.report(0).offer().model().tensors_size(), 2000);
  }
  EXPECT_EQ(sent / whole.ByteSizeLong(), 2);
}

TEST(Bounds, FilesThatLieWhollyInOneUpdateTakeNoRoomInIt) {
  LongBatches batches;
  data::Trained work;
  std::uint64_t batch = 0;
  const auto begin = [&](std::uint64_t place) {
    ++batch;
    batches.Begin(batch, /*reading=*/batch, {{7, {{place, place + 1}}}});
  };
  begin(0);
  batches.OnStep(/*has_tokens=*/true, work);
  batches.OnSeal(1, work);
  batches.OnFate({1, 2}, /*applied=*/true);
  batches.End(batch);
  work.clear();
  for (std::uint64_t file = 0; file <= 1000; ++file) {
    begin(1 + file % 1000);
    batches.End(batch);
    batches.OnStep(/*has_tokens=*/true, work);
  }
  batches.OnSeal(2, work);
  // The ledger knows the first by its reading, and must count the last as a repeat.
  std::vector<data::Ranges> parts;
  for (const auto& [reading, part] : work.parts.at(7)) {
    EXPECT_TRUE(part.is_in_work && part.is_whole);
    parts.push_back(part.places);
  }
  EXPECT_TRUE(
      (parts == std::vector{data::Ranges(data::Span{0, 1}), data::Ranges(data::Span{1, 1001}),
                            data::Ranges(data::Span{1, 2})}));
}

TEST(Bounds, ALargeTallyIsRarelyRepeatedAndTheLeaderKeepsIt) {
  ClusterConfig config;
  config.regions.push_back({.name = "a", .replica = true});
  proto::Report whole;
  whole.set_nonce(1);
  *whole.add_deltas()->mutable_id() = ToProto(DeltaId{0, 1, 1});
  whole.mutable_deltas(0)->mutable_tally()->add_trained()->mutable_places()->Resize(10'000, 1);
  ReportPacer pacer;
  std::vector<proto::Report> sent;
  for (Instant now; now < Instant() + 15s; now += 100ms) {
    if (proto::Report report = whole; pacer.Admit(report, /*votes=*/true, 1000, now))
      sent.push_back(report);
  }
  EXPECT_EQ(std::ranges::count_if(sent, [](const auto& each) { return each.ByteSizeLong() > 100; }),
            2);

  const auto has_tally_after = [&](std::span<const proto::Report> reports) {
    HubRoster roster(config, Instant());
    for (const proto::Report& report : reports) roster.Take(0, report, Instant());
    return roster.report(0).deltas(0).SerializeAsString() == whole.deltas(0).SerializeAsString();
  };
  EXPECT_TRUE(has_tally_after(std::vector{sent[0], sent[1], sent[2]}));
  EXPECT_TRUE(has_tally_after(std::vector{sent[1], sent[0], sent[2]}));
  EXPECT_FALSE(has_tally_after(std::vector{sent[1], sent[2]}));
  EXPECT_TRUE(has_tally_after(std::span(sent).subspan(1)));
}

TEST(Bounds, ALargeBatchIsFoundAsideAndStaysInTheClaimMeanwhile) {
  LeasedRun run({});
  LeasedRun::Site& site =
      run.AddSite(0, 1, {.sets = {{.name = "web", .size = 100'000}}, .batch = 100'000});
  site.pauses = true;
  ASSERT_TRUE(site.mixture.IsReady(site.stock, 0).ok());
  run.RunFor(2);
  const Batch batch = site.mixture.Take(site.stock, 0, [&run](const auto& work) {
    run.RunFor(2);
    work();
  });
  EXPECT_GT(run.now_s(), 3);
  EXPECT_EQ(batch.samples.size(), 100'000U);
  EXPECT_EQ(site.mixture.Take(site.stock, 0).supply, Supply::kEnding);
}

TEST(Bounds, ALoopEndsOnceItsSamplerIsClosedOrItsSiteHasLeft) {
  Stock stock(1);
  Mixture closed = *Mixture::Open(Sets(0, 1, 10, 5), stock);
  Mixture left = *Mixture::Open(Sets(0, 1, 10, 5), stock);
  closed.Close(stock);
  EXPECT_EQ(closed.Take(stock, 0).supply, Supply::kDone);
  EXPECT_EQ(left.Take(stock, 0).supply, Supply::kWait);
  stock.CloseAll();
  EXPECT_EQ(left.Take(stock, 0).supply, Supply::kDone);
}

}  // namespace
}  // namespace headwater
