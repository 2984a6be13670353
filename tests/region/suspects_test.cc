#include "region/head/suspects.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;
using testing::Each;

// Sites that make a step in each round, of noise with the size that `size_of` gives.
class Crew {
 public:
  struct Site {
    std::uint64_t pace = 1;  // Its steps in each of the crew's.
    double squares = 0;
    std::uint64_t steps = 0;
    std::uint64_t folded_steps = 0;
    int limited = 0;
    double most_size = 0;  // Of an update as it was folded, for the root of its steps.
  };
  using SizeOf = std::function<double(SiteId, int step)>;

  explicit Crew(std::size_t count) : sites(count) {
    model_.Adopted(layout_, {0}, {});
    model_.Finish(model_.Start(), {});
    rounds.SetCredit(32);
    for (SiteId id = 0; id < count; ++id) {
      rounds.Enter(id, now_);
      rounds.Pace(id, 1s);
    }
  }

  void Train(int steps, const SizeOf& size_of) {
    for (const int end = step_ + steps; step_ < end; ++step_) {
      for (SiteId id = 0; id < sites.size(); ++id) {
        Site& site = sites[id];
        site.squares += static_cast<double>(site.pace) * std::pow(1e-3 * size_of(id, step_), 2);
        site.steps += site.pace;
      }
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
      update.squares.parameters = 64 * std::exchange(sites[id].squares, 0);
    }
    updates = suspects_.Sift(deliveries, std::move(updates), now_);
    const Publication folded = model_.Finish(model_.Fold(updates, 1, now_), {}).value();
    for (std::size_t index = 0; index < updates.size(); ++index) {
      const UpdateOutcome& outcome = folded.outcomes.at(index);
      Site& site = sites[std::stoul(outcome.site)];
      const double limit = outcome.cutback.limit() > 0 ? outcome.cutback.limit() : 1;
      const double squares = updates[index].squares.parameters / 64;
      site.folded_steps += outcome.refusal.empty() ? outcome.tokens : 0;
      site.limited += limit < 1 ? 1 : 0;
      site.most_size = std::max(
          site.most_size, 1e3 * limit * std::sqrt(squares / static_cast<double>(outcome.tokens)));
    }
    rounds.Folded(now_);
  }

  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {64}}}));
  RegionalModel model_{ClusterConfig(), 1, [](const std::string&) { return true; }};
  Suspects suspects_{rounds, model_};
  Instant now_ = Instant() + 1000h;
  std::vector<SiteId> called_;  // They answer after their next step.
  int step_ = 0;
  std::uint64_t updates_ = 0;
};

TEST(Suspects, AJumpThatAllMakeAFewRoundsApartCostsNothing) {
  for (const std::size_t count : {2, 3, 12}) {
    Crew crew(count);
    crew.Train(100, [&](SiteId id, int step) { return step >= 50 + 6.0 * id / count ? 30 : 1; });
    EXPECT_THAT(crew.sites, Each(testing::Field(&Crew::Site::limited, 0))) << count;
    EXPECT_THAT(crew.sites, Each(testing::Field(&Crew::Site::folded_steps, 100))) << count;
  }
}

TEST(Suspects, ABurstDoesNotHideAmongTheStepsThatPileUpWhileItIsHeld) {
  for (const int length : {1, 3, 10}) {
    Crew crew(4);
    crew.Train(100, [&](SiteId id, int step) {
      return id == 0 && step >= 50 && step < 50 + length ? 30 : 1;
    });
    EXPECT_GT(crew.sites[0].limited, 0) << length;
    EXPECT_LT(crew.sites[0].most_size, 2) << length;
    EXPECT_THAT(crew.sites, Each(testing::Field(&Crew::Site::folded_steps, 100))) << length;
  }
}

TEST(Suspects, AQuickSiteAmongSlowOnesIsNotHeldAsIfItEndedAnOutage) {
  Crew crew(3);
  std::uint64_t steps = 0;
  for (const std::uint64_t pace : {40, 40, 50, 40, 50, 50, 40, 300, 40}) {
    steps += crew.sites[0].pace = pace;
    crew.Train(1, [](SiteId, int) { return 1; });
    ASSERT_EQ(crew.sites[0].folded_steps, steps);
  }
}

TEST(Suspects, AQuickSiteThatWasAwayForManyRoundsWaitsForItsPeers) {
  Crew crew(3);
  crew.sites[0].pace = 40;
  crew.Train(5, [](SiteId, int) { return 1; });
  crew.sites[0].steps = 400;
  crew.Train(2, [](SiteId, int) { return 1; });
  EXPECT_EQ(crew.sites[0].folded_steps, 200);
  crew.Train(18, [](SiteId, int) { return 1; });
  EXPECT_EQ(crew.sites[0].folded_steps, 1400);
}

TEST(Suspects, TheUpdateOfASiteThatGoesIsFoldedAtOnce) {
  Crew crew(3);
  crew.Train(52, [](SiteId id, int step) { return id == 0 && step == 50 ? 30 : 1; });
  EXPECT_EQ(crew.sites[0].folded_steps, 50);
  crew.rounds.Exit(0);
  crew.Train(1, [](SiteId, int) { return 1; });
  EXPECT_EQ(crew.sites[0].folded_steps, 51);
  EXPECT_EQ(crew.sites[0].limited, 1);
}

}  // namespace
}  // namespace headwater::regional
