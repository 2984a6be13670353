// Leave answers for a site's last step.
#include <sys/wait.h>

#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

class Leaving : public testing::Test {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    ASSERT_TRUE(site_.Join().ok());
  }

  void JudgeAll() {
    ASSERT_TRUE(Eventually([&] { return hub_->OpenBase().has_value(); }));
    hub_.Judge(hub_.Seal(delta_), true);
  }

  TestHub hub_;
  TestSite site_{hub_, "site"};
  std::vector<float> delta_;
};

TEST_F(Leaving, FailsIfTheLastStepWasDropped) {
  site_.Step(1, 10, {.refused_update = 1});
  for (const auto within : {60s, 0s}) {
    const Status left = site_.site->Leave(within);
    ASSERT_FALSE(left.ok());
    EXPECT_EQ(left.error().code, ErrorCode::kRefused);
    EXPECT_THAT(left.error().message, HasSubstr("the last steps are in no version"));
  }
}

TEST_F(Leaving, SucceedsIfWorkFollowedTheDroppedSteps) {
  site_.Step(1, 10, {.refused_update = 1});
  site_.Step(2, 10, {});
  auto leaving = std::async(std::launch::async, [&] { return site_.site->Leave(60s); });
  JudgeAll();
  EXPECT_TRUE(leaving.get().ok());
  EXPECT_EQ(delta_[0], 2);
  EXPECT_TRUE(site_.site->Leave(60s).ok() && site_.site->Leave(0s).ok());
}

TEST_F(Leaving, AgainConfirmsNoWorkThatWasNeverSent) {
  hub_.Stop();
  site_.Step(1, 10, {});
  for (const auto within : {10ms, 60'000ms, 0ms}) EXPECT_FALSE(site_.site->Leave(within).ok());
}

TEST_F(Leaving, AgainDoesNotTakeAReceiptForAVersion) {
  site_.Step(1, 10, {});
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  EXPECT_FALSE(site_.site->Leave(60s).ok());
  EXPECT_TRUE(site_.site->Leave(0s).ok());
}

TEST_F(Leaving, IsLeftToTheParentByAForkedChildThatDestroysItsSite) {
  site_.Step(1, 10, {});
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    site_.site.reset();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(site_.site->Leave(0s).ok());
}

TEST_F(Leaving, HandsANewHubTheUpdateThatWasSealedForTheOldOne) {
  ASSERT_TRUE(Eventually([&] { return site_.site->Plan().seal; }));
  hub_.Stop();
  site_.Step(1, 10, {.seal = true});
  site_.Step(2, 10, {});
  ASSERT_TRUE(Eventually([&] { return site_.record().updates.size() == 1; }));
  hub_.Restart();
  hub_.Begin(0);
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 3);
}

}  // namespace
}  // namespace headwater::regional
