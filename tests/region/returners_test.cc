#include "region/head/returners.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

// Sites that make a step in each round.
class Crew {
 public:
  struct Site {
    std::uint64_t pace = 1;  // Its steps in each of the crew's.
    std::uint64_t steps = 0;
    std::uint64_t folded_steps = 0;
  };

  explicit Crew(std::size_t count) : sites(count) {
    model_.Adopted(layout_, {0}, {});
    model_.Finish(model_.Start(), {});
    rounds.SetCredit(32);
    for (SiteId id = 0; id < count; ++id) {
      rounds.Enter(id, now_);
      rounds.Pace(id, 1s);
    }
  }

  void Train(int steps) {
    for (const int end = step_ + steps; step_ < end; ++step_) {
      for (Site& site : sites) site.steps += site.pace;
      now_ += 1s;
      Advance();
      for (const SiteId id : std::exchange(called_, {})) {
        if (rounds.seated(id)) rounds.Offered(id, now_);
      }
      Advance();
      Advance();
    }
  }

  Rounds rounds{1};
  std::vector<Site> sites;

 private:
  void Advance() {
    const Rounds::Effects effects = rounds.Advance(now_);
    called_.insert(called_.end(), effects.calls.begin(), effects.calls.end());
    for (const SiteId id : effects.credits) rounds.Delivered(id, now_);
    if (effects.close) Fold(effects.close->deliveries);
  }

  void Fold(const std::vector<SiteId>& deliveries) {
    std::vector<SiteUpdate> updates;
    for (const SiteId id : deliveries) {
      const std::uint64_t steps = std::exchange(sites[id].steps, 0);
      SiteUpdate& update = updates.emplace_back(SiteUpdate{.site = std::to_string(id),
                                                           .sources = {{id + 1, ++updates_}},
                                                           .layout = layout_,
                                                           .tokens = steps,
                                                           .steps = steps});
      update.step_s = 1 / static_cast<double>(sites[id].pace);
    }
    updates = returners_.Sift(deliveries, std::move(updates));
    const Publication folded = model_.Finish(model_.Fold(updates, 1, now_), {}).value();
    for (const UpdateOutcome& outcome : folded.outcomes)
      sites[std::stoul(outcome.site)].folded_steps += outcome.refusal.empty() ? outcome.tokens : 0;
    rounds.Folded(now_);
  }

  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {64}}}));
  RegionalModel model_{ClusterConfig(), 1, [](const std::string&) { return true; }};
  Returners returners_{rounds, model_};
  Instant now_ = Instant() + 1000h;
  std::vector<SiteId> called_;  // They answer after their next step.
  int step_ = 0;
  std::uint64_t updates_ = 0;
};

TEST(Returners, AQuickSiteAmongSlowOnesIsNotHeldAsIfItEndedAnOutage) {
  Crew crew(3);
  std::uint64_t steps = 0;
  for (const std::uint64_t pace : {40, 40, 50, 40, 50, 50, 40, 300, 40}) {
    steps += crew.sites[0].pace = pace;
    crew.Train(1);
    ASSERT_EQ(crew.sites[0].folded_steps, steps);
  }
}

TEST(Returners, AQuickSiteThatWasAwayForManyRoundsWaitsForItsPeers) {
  Crew crew(3);
  crew.sites[0].pace = 40;
  crew.Train(5);
  crew.sites[0].steps = 400;
  crew.Train(2);
  EXPECT_EQ(crew.sites[0].folded_steps, 200);
  crew.Train(18);
  EXPECT_EQ(crew.sites[0].folded_steps, 1400);
}

TEST(Returners, TheUpdateOfASiteThatGoesIsFoldedAtOnce) {
  Crew crew(3);
  crew.Train(5);
  crew.sites[0].steps = 400;
  crew.Train(2);
  EXPECT_EQ(crew.sites[0].folded_steps, 5);
  crew.rounds.Exit(0);
  crew.Train(1);
  EXPECT_EQ(crew.sites[0].folded_steps, 406);
}

}  // namespace
}  // namespace headwater::regional
