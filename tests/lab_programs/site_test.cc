#include <algorithm>
#include <cmath>

#include "lab_programs/scratch.h"
#include "site/training_loop.h"

namespace headwater::lab {
namespace {

// What the site showed its client.
struct Seen {
  std::optional<Version> newest_seen;
  std::vector<float> weights;
  int steps = 0;
  bool wrote_early = false;
  bool left = false;
};

// Answers each step with the model of the next version.
class FakeSite : public Site {
 public:
  FakeSite(SiteOptions options, Seen& seen) : options_(std::move(options)), seen_(seen) {
    seen = {.newest_seen = options_.newest_seen, .weights = Weights()};
    version_ = options_.newest_seen.value_or(Version{});
  }

  StepPlan Plan() override { return {}; }
  Status Step(std::uint64_t /*tokens*/, const StepPlan& /*plan*/) override {
    seen_.weights = Weights();
    ++seen_.steps;
    version_ = {version_.number + 1, {7, version_.number}};
    options_.events.on_model(version_, 1, 1, {options_.name});
    return {};
  }
  void SetUnit(Unit /*unit*/) override {}
  void ReportLoss(double /*loss*/) override {}
  void ReportBatch(std::uint64_t /*hash*/) override {}
  Status ReportNoise(float /*share*/) override { return {}; }
  Status ReportDecay(std::span<const float> /*shares*/, Rounding /*rounding*/) override {
    return {};
  }
  void BeforeUpdate() override { seen_.wrote_early |= Weights() != seen_.weights; }
  Status BeginAgain() override { return {}; }
  Result<Sampler*> OpenData(const DataOptions& /*options*/) override {
    return Error{ErrorCode::kRefused, "it has no data"};
  }
  Status Leave(std::chrono::milliseconds /*durable_within*/) override {
    seen_.left = !options_.events.interrupted();
    return {};
  }
  [[nodiscard]] Fingerprints constants() const override { return {}; }
  [[nodiscard]] Version version() const override { return version_; }
  [[nodiscard]] Progress progress() const override { return {.steps = 100}; }
  [[nodiscard]] bool run_is_new() const override { return false; }
  [[nodiscard]] double busy_share() const override { return 1; }

 private:
  [[nodiscard]] std::vector<float> Weights() const {
    std::vector<float> all;
    for (const Tensor& tensor : options_.tensors) {
      const std::span values(static_cast<float*>(tensor.data), tensor.count);
      all.insert(all.end(), values.begin(), values.end());
    }
    return all;
  }

  SiteOptions options_;
  Seen& seen_;
  Version version_;
};

class LabSiteTest : public ScratchTest {
 protected:
  Status Run(int steps) {
    settings_.record_file = Path("record");
    settings_.state_file = Path("state");
    settings_.control_file = Path("control");
    return RunSite(
        settings_,
        [&](SiteOptions options) -> Result<std::unique_ptr<Site>> {
          return {std::make_unique<FakeSite>(std::move(options), seen_)};
        },
        [&] { return seen_.steps >= steps; });
  }

  SiteSettings settings_{
      .kind = "synthetic", .values = 100'000, .index = 1, .sites = 2, .step_ms = 1, .marks = 4};
  Seen seen_;
};

TEST_F(LabSiteTest, MarksAndTheNewestVersionCarryAcrossARestart) {
  ASSERT_TRUE(Run(3).ok());
  EXPECT_FALSE(seen_.newest_seen);
  EXPECT_EQ(std::vector(seen_.weights.begin(), seen_.weights.begin() + 8),
            (std::vector<float>{0, 0, 0, 0, 1, 1, 1, 0}));
  ASSERT_TRUE(Run(2).ok());
  EXPECT_EQ(seen_.newest_seen, (Version{3, {7, 2}}));
  EXPECT_EQ(Recorded("step", "step"), Json({1, 2, 3, 1, 2}));
  EXPECT_EQ(Recorded("step", "mark"), Json({4, 5, 6, 7, 4}));
  EXPECT_TRUE(seen_.left);
}

TEST_F(LabSiteTest, SitesStartAlikeAndWriteOnlyAfterBeforeUpdate) {
  for (const char* kind : {"synthetic", "lm"}) {
    settings_.kind = kind;
    std::vector<std::vector<float>> first;
    std::vector<std::vector<float>> last;
    for (settings_.index = 0; settings_.index < 2; ++settings_.index) {
      ASSERT_TRUE(Run(0).ok());
      first.push_back(seen_.weights);
      ASSERT_TRUE(Run(2).ok());
      last.push_back(seen_.weights);
      EXPECT_FALSE(seen_.wrote_early);
    }
    EXPECT_EQ(first[0], first[1]);
    EXPECT_NE(last[0], last[1]);
  }
}

TEST_F(LabSiteTest, TheScheduleContinuesFromTheRunsProgress) {
  settings_.kind = "lm";
  settings_.decay_steps = 100;
  ASSERT_TRUE(Run(0).ok());
  const std::vector<float> first = seen_.weights;
  ASSERT_TRUE(Run(2).ok());
  EXPECT_EQ(seen_.weights, first);
}

TEST_F(LabSiteTest, TheControlFileSlowsAndPoisons) {
  std::ofstream(Path("control")) << R"({"slow": 20, "poison": "nan"})";
  const Instant began = Clock::now();
  ASSERT_TRUE(Run(1).ok());
  EXPECT_GE(ToSeconds(Clock::now() - began), 0.02);
  EXPECT_TRUE(std::isnan(seen_.weights.back()));
  EXPECT_EQ(Recorded("step", "poisoned"), Json::array({true}));
}

TEST_F(LabSiteTest, RefusesAMalformedControlFile) {
  for (const char* text : {"slow", R"({"slow": -1})", R"({"poison": "big"})", R"({"fast": 2})"}) {
    std::ofstream(Path("control")) << text;
    EXPECT_FALSE(Run(1).ok()) << text;
  }
  EXPECT_EQ(Recorded("error", "message").size(), 4);
}

}  // namespace
}  // namespace headwater::lab
