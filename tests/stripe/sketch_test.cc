// How much of its hub's link a sketch takes, from a source that answers at once.
#include "global/stripe/sketch.h"

#include <gtest/gtest.h>

#include <random>

#include "base/convert.h"
#include "global/stripe/sketch_source.h"
#include "numeric/codec.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkBytesPerS = 100'000;

class SketchTest : public testing::Test, Wan, Jobs {
 protected:
  SketchTest() {
    proto::StripeOrders orders;
    *orders.mutable_model() = ToProto(std::vector<TensorSpec>{{.name = "w", .shape = {20'000}}});
    book_.Take(orders);
    agenda_.mutable_owners()->Resize(static_cast<int>(book_.layout()->shards()), 1);
    agenda_.set_sketch_bits(1);
  }

  // Returns the share of the link that frames took. They leave each shard off by `error` versions.
  double Run(Duration duration, float error) {
    double bytes = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      sketch_.Advance(agenda_);
      const proto::WantSketch want = std::exchange(want_, {});
      for (int index = 0; index < want.shards_size(); ++index) {
        proto::SketchFrame frame;
        frame.set_after(want.held(index));
        frame.set_name(want.held(index) + 1);
        frame.set_version(frame.name());
        frame.set_error(error);
        frame.set_pace(want.shards(index) == 0 ? 1 : other_shards_pace_);
        std::vector<float> values(book_.layout()->shard(want.shards(index)).count, 1);
        const Blob body = MakeBlob(Encode(codec_, values));
        const double on_wire = static_cast<double>(body->size()) + link().bytes_per_parcel;
        bytes += on_wire;
        now_ += FromSeconds(on_wire / kLinkBytesPerS);
        sketch_.OnFrame(1, frame, want.shards(index), body);
      }
    }
    return bytes / ToSeconds(duration) / kLinkBytesPerS;
  }

  void Send(RegionId /*to*/, std::string bytes) override {
    proto::HubMessage message;
    message.ParseFromString(bytes);
    want_ = message.want_sketch();
    longest_silence_ = std::max(longest_silence_, now_ - std::exchange(sent_at_, now_));
  }
  void Send(RegionId /*to*/, Parcel /*parcel*/) override {}
  void Cancel(std::uint64_t /*group*/) override {}
  [[nodiscard]] LinkState link() const override {
    return {.bytes_per_s = kLinkBytesPerS, .bytes_per_parcel = 175};
  }
  void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
    job();
    done();
  }

  Instant now_{1h};
  ClusterConfig config_{.regions = {{"behind"}, {"source"}}};
  StepBook book_{0, 1};
  spdlog::logger log_{"test"};
  StripeContext context_{config_, 0, book_, *this, *this, log_, [this] { return now_; }, [] {}};
  GlobalModel own_;
  Sketch sketch_{context_, own_};
  proto::Agenda agenda_;
  proto::WantSketch want_;
  Codec codec_ = kLossless;
  float other_shards_pace_ = 1;
  Instant sent_at_ = now_;
  Duration longest_silence_{};
};

TEST_F(SketchTest, LeavesMostOfTheLinkToAHubThatCanCatchUp) {
  EXPECT_NEAR(Run(100s, 1), 0.25, 0.05);
  EXPECT_GT(sketch_.newest().value().version, 20);
  EXPECT_FALSE(sketch_.needs_the_link());
}

TEST_F(SketchTest, LeavesAsMuchIfItsFramesAreSmallerThanTheirHeaders) {
  codec_ = {.bits = 0.25};
  EXPECT_NEAR(Run(100s, 1), 0.25, 0.05);
}

TEST_F(SketchTest, OneThatNeverComesCloseTakesTheLinkOnlyAtFirst) {
  EXPECT_GT(Run(3s, 100), 0.9);
  EXPECT_TRUE(sketch_.needs_the_link());
  Run(10s, 100);
  EXPECT_LT(Run(100s, 100), 0.3);
  EXPECT_FALSE(sketch_.needs_the_link());
}

// Requests and frames are lost, and sources forget. The first 2,048 values move.
TEST_F(SketchTest, ValuesThatNeverMovedAreExactWhateverItsSourceForgets) {
  constexpr std::size_t kMoving = 2048;
  const std::shared_ptr<const Layout> layout = book_.layout();
  std::vector<float> weights = Gaussian(layout->values(), 0);
  GlobalModel source;
  for (GlobalModel* each : {&own_, &source})
    ASSERT_TRUE(each->Load(layout, 0, FirstPayload(*layout, weights)).ok());
  proto::OuterRule rule;
  rule.set_rate(1);
  rule.set_momentum(0.5F);
  std::vector<SketchCoder> coders(layout->shards());
  std::mt19937 random(1);
  std::set<std::uint64_t> sketched;
  for (int version = 1; version <= 200; ++version) {
    std::vector<float> change = Gaussian(kMoving, version);
    change.resize(layout->values());
    Shards step;
    for (std::uint32_t shard = 0; shard < layout->shards(); ++shard)
      step.push_back(MakeBlob(Encode(kLossless, layout->shard(shard).Of(change))));
    ASSERT_TRUE(source.Apply(step, rule));
    if (random() % 20 == 0) coders.assign(coders.size(), {});
    now_ += 4s;
    sketch_.Advance(agenda_);
    proto::WantSketch want = std::exchange(want_, {});
    for (int index = 0; index < want.shards_size(); ++index) {
      const std::uint32_t shard = want.shards(index);
      const auto& own = (*want.mutable_own())[shard];
      const SketchOffer offered{own.version(), {own.digests().begin(), own.digests().end()}};
      const SketchCoder::Frame& frame =
          coders[shard].Next(source, rule, shard, want.held(index), want.bits(), offered);
      if (random() % 20 != 0) sketch_.OnFrame(1, frame.header, shard, frame.body);
    }
    if (!sketch_.newest()) continue;
    sketched.insert(sketch_.newest().value().version);
    const std::span<const float> values = *sketch_.newest().value().values;
    ASSERT_TRUE(std::ranges::equal(values.subspan(kMoving), std::span(weights).subspan(kMoving)));
  }
  EXPECT_GT(sketched.size(), 50);
}

TEST_F(SketchTest, ShardsWithLargeStepsHideNoOthersError) {
  other_shards_pace_ = 1000;
  Run(20s, 100);
  EXPECT_FALSE(sketch_.newest());
}

TEST_F(SketchTest, KeepsTheLinkWhileVersionsGoOnThoughItsFramesAreSlow) {
  agenda_.set_left_behind(true);
  const auto wait = [this](std::uint64_t versions) {
    now_ += 20s;
    agenda_.set_chosen_version(agenda_.chosen_version() + versions);
    sketch_.Advance(agenda_);
  };
  wait(1);
  wait(1);
  EXPECT_TRUE(sketch_.needs_the_link());
  wait(0);
  EXPECT_TRUE(sketch_.needs_the_link()) << "between the versions of a slow beat";
  wait(0);
  wait(0);
  EXPECT_FALSE(sketch_.needs_the_link());
}

TEST_F(SketchTest, ACutIsNotTakenForTheBeat) {
  agenda_.set_left_behind(true);
  for (const Duration gap : {1s, 1s, 1s, 3600s}) {
    now_ += gap;
    agenda_.set_chosen_version(agenda_.chosen_version() + 1);
    sketch_.Advance(agenda_);
  }
  EXPECT_TRUE(sketch_.needs_the_link());
  now_ += 20s;
  EXPECT_FALSE(sketch_.needs_the_link());
}

TEST_F(SketchTest, ASourceHearsFromItThroughoutAPassOfMinutes) {
  sketch_.Advance(agenda_);
  const Blob body = MakeBlob(Bytes());
  for (std::uint32_t shard = 0; shard + 1 < book_.layout()->shards(); ++shard) {
    now_ += 10s;
    proto::SketchFrame frame;
    frame.set_name(1);
    sketch_.OnFrame(1, frame, shard, body);
    sketch_.Advance(agenda_);
  }
  EXPECT_LT(std::max(longest_silence_, now_ - sent_at_), kSketchKeptFor / 2);
}

TEST_F(SketchTest, TakesAllTheLinkOfAHubThatIsLeftBehind) {
  agenda_.set_left_behind(true);
  EXPECT_GT(Run(100s, 1), 0.9);
}

}  // namespace
}  // namespace headwater
