// Checkpoints and past versions, from a model that moves on meanwhile.
#include <gmock/gmock.h>

#include <deque>
#include <filesystem>

#include "base/convert.h"
#include "base/digest.h"
#include "global/stripe/applier.h"
#include "global/stripe/sketch_source.h"
#include "numeric/samples.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr std::uint64_t kEvery = 4;

class PastVersions : public testing::Test, Wan, Jobs {
 protected:
  PastVersions() {
    const Shards first = FirstPayload(*layout_, Gaussian(layout_->values(), 0));
    EXPECT_TRUE(expected_.Load(layout_, 0, first).ok());
    Choose(first);
  }
  ~PastVersions() override { std::filesystem::remove_all(root_); }

  void ChooseSteps(std::uint64_t through) {
    while (book_.version() < through) {
      std::vector<float> change = Gaussian(layout_->values(), checkpoints_.size());
      Shards step;
      for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
        step.push_back(MakeBlob(Encode({1.2}, layout_->shard(shard).Of(change))));
      }
      expected_.Apply(step, Rule());
      Choose(step);
    }
  }

  // As a Stripe does, until no job is left.
  void MoveTo(std::uint64_t version) {
    course_.set_target(version);
    do {
      if (!jobs_.empty()) RunJob();
      applier_.Advance(course_);
      std::vector<Digest> in_use;
      applier_.ListInUse(in_use);
      if (applier_.applied()) chain_.Truncate(applier_.applied().value(), in_use);
      if (applier_.applied() == version && !checkpoints_on_arrival_) {
        checkpoints_on_arrival_ = chain_.Checkpoints();
      }
    } while (!jobs_.empty());
  }

  Result<Shards> ReadAll(const std::shared_ptr<const VersionSource::Recipe>& recipe) {
    Shards all;
    std::optional<Error> failure;
    while (all.size() < layout_->shards() && !failure) {
      applier_.versions().Read(recipe, all.size(), Vectors::kBoth, [&](const Result<Shards>& read) {
        if (!read.ok()) {
          failure = read.error();
          return;
        }
        EXPECT_LE(read->size(), layout_->shards() / 16);
        all.insert(all.end(), read->begin(), read->end());
      });
      while (!jobs_.empty()) RunJob();
    }
    return failure ? Result<Shards>(*failure) : all;
  }

  [[nodiscard]] bool IsVersion(std::uint64_t version, const Result<Shards>& shards) const {
    const auto same = [](const Blob& left, const Blob& right) { return *left == *right; };
    return shards.ok() && std::ranges::equal(*shards, checkpoints_.at(version), same);
  }

  Result<Shards> Stored(std::uint64_t version) {
    return ReadPayload(store_->payloads(), book_.Checkpoint(version));
  }

  // Returns how many jobs ran.
  int Answer(SketchSource& source, const proto::WantSketch& want) {
    sent_.clear();
    source.OnWant(1, want);
    int count = 0;
    for (source.Advance(applier_.applied()); !jobs_.empty(); source.Advance(applier_.applied())) {
      RunJob();
      ++count;
    }
    return count / 2;
  }

  const Path root_ = Path(testing::TempDir()) / ("stripe-" + std::to_string(RandomNonce()));
  const std::unique_ptr<Store> store_ = *Store::Open(root_ / "data", root_ / "runtime", {});
  const std::shared_ptr<const Layout> layout_ = std::make_shared<const Layout>(
      *Layout::Of({{.name = "w", .shape = {65'536}}, {.name = "b", .shape = {9}, .buffer = true}}));
  const ClusterConfig config_{.regions = std::vector<RegionConfig>(3), .checkpoint_every = kEvery};
  StepBook book_{0, 1};
  spdlog::logger log_{"silent"};
  const StripeContext context_{config_, 0, book_, *this, *this, log_, Clock::now, [] {}};
  Archive archive_{context_, store_->payloads(), [](auto&&...) {}};
  Chain chain_{context_, archive_};
  Applier applier_{context_, archive_, chain_};
  std::optional<std::vector<std::uint64_t>> checkpoints_on_arrival_;
  std::vector<Parcel> sent_;

 private:
  static proto::OuterRule Rule() {
    proto::OuterRule rule;
    rule.set_rate(0.7F);
    rule.set_momentum(0.9F);
    return rule;
  }

  void Choose(const Shards& payload) {
    const std::uint64_t version = checkpoints_.size();
    const PayloadId id{{1, version}, PayloadKind::kStep, version, layout_->shards()};
    archive_.AddAll(id, payload);
    while (!jobs_.empty()) RunJob();
    proto::StripeOrders orders;
    if (version == 0) *orders.mutable_model() = ToProto(layout_->tensors());
    proto::ChosenStep& step = *orders.add_steps();
    step.set_version(version);
    *step.mutable_part() = archive_.Sealed(id.name).value();
    *step.mutable_rule() = Rule();
    *step.mutable_checkpoint() = ToProto(Digest{2, version});
    book_.Take(orders);
    checkpoints_.push_back(expected_.Checkpoint());
  }

  void RunJob() {
    jobs_.front()();
    jobs_.pop_front();
  }
  void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
    jobs_.push_back(std::move(job));
    jobs_.push_back(std::move(done));
  }
  void Send(RegionId /*to*/, std::string /*message*/) override {}
  void Send(RegionId /*to*/, Parcel parcel) override { sent_.push_back(std::move(parcel)); }
  void Cancel(std::uint64_t /*group*/) override {}
  [[nodiscard]] LinkState link() const override { return {.bytes_per_s = 1e9}; }

  GlobalModel expected_;
  std::vector<Shards> checkpoints_;  // Of every version.
  proto::Course course_;
  std::deque<std::function<void()>> jobs_;
};

TEST_F(PastVersions, ACheckpointHoldsUpNoVersionAndHasTheBitsOfItsOwn) {
  ChooseSteps(kEvery + 3);
  MoveTo(kEvery + 3);
  EXPECT_THAT(checkpoints_on_arrival_, testing::Optional(testing::IsEmpty()));
  EXPECT_TRUE(IsVersion(kEvery, Stored(kEvery)));
}

// The flip is in a buffer's momentum, which no weight ever shows.
TEST_F(PastVersions, AReplayWithWrongMomentumBecomesNoCheckpoint) {
  ChooseSteps(kEvery);
  MoveTo(kEvery);
  Shards base = *Stored(kEvery);
  Bytes flipped = *base.back();
  flipped.back() ^= std::byte{0x20};
  base.back() = MakeBlob(std::move(flipped));
  archive_.Drop(book_.Checkpoint(kEvery).name);
  archive_.AddAll(book_.Checkpoint(kEvery), base);
  ChooseSteps(2 * kEvery + 3);
  MoveTo(2 * kEvery + 3);
  EXPECT_FALSE(archive_.Sealed(book_.Checkpoint(2 * kEvery).name));
}

TEST_F(PastVersions, AnOpenVersionStaysReadableHoweverFarTheModelMoves) {
  ChooseSteps(kEvery + 2);
  MoveTo(kEvery + 2);
  auto recipe = *applier_.versions().Open(kEvery + 2);
  for (std::uint64_t version = 2 * kEvery; version <= 5 * kEvery; version += kEvery) {
    ChooseSteps(version);
    MoveTo(version);
  }
  EXPECT_TRUE(IsVersion(kEvery + 2, ReadAll(recipe)));
  recipe.reset();
  MoveTo(5 * kEvery);
  EXPECT_EQ(ReadAll(*applier_.versions().Open(kEvery + 2)).error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(applier_.versions().Open(5 * kEvery + 1).ok());
}

TEST_F(PastVersions, ASketchStartsFromThePeersOwnVersionWhileTheDiskRebuildsThat) {
  proto::WantSketch want;
  want.set_bits(1);
  for (const std::uint32_t shard : {0, 1}) {
    ChooseSteps(kEvery + 1 + shard);
    MoveTo(kEvery + 1 + shard);
    Floats values(layout_->shard(shard).count);
    const SketchOffer offer = OfferOwn(applier_.model(), shard, values);
    want.add_shards(shard);
    want.add_held(0);
    (*want.mutable_own())[shard].set_version(offer.version);
    (*want.mutable_own())[shard].mutable_digests()->Add(offer.digests.begin(), offer.digests.end());
  }
  const auto shards_kept = [this] {
    EXPECT_EQ(sent_.size(), 2);
    return std::ranges::count_if(sent_, [](const Parcel& parcel) {
      proto::ParcelHeader header;
      return header.ParseFromString(parcel.header) && header.sketch().kept(0);
    });
  };
  ChooseSteps(2 * kEvery + 1);
  MoveTo(2 * kEvery + 1);
  SketchSource source(context_, applier_.model(), applier_.versions());
  Answer(source, want);
  EXPECT_EQ(shards_kept(), 2);
  EXPECT_EQ(Answer(source, want), 1) << "a request that is repeated needs no replay";
  EXPECT_EQ(shards_kept(), 2);

  for (const std::uint64_t version : {3 * kEvery, 4 * kEvery}) {
    ChooseSteps(version);
    MoveTo(version);
  }
  SketchSource later(context_, applier_.model(), applier_.versions());
  Answer(later, want);
  EXPECT_EQ(shards_kept(), 0);
}

TEST_F(PastVersions, AFewVersionsAreHeldForLaterReads) {
  VersionSource& source = applier_.versions();
  std::vector<std::shared_ptr<const VersionSource::Recipe>> held;
  std::uint64_t version = 1;
  for (std::size_t round = 0; round < 2 * VersionSource::kMaxHeld; ++round) {
    ChooseSteps(version += kEvery);
    MoveTo(version);
    if (round < VersionSource::kMaxHeld) held.push_back(*source.Hold(version));
  }
  EXPECT_TRUE(IsVersion(kEvery + 1, ReadAll(*source.Open(kEvery + 1))));
  EXPECT_TRUE(source.Hold(kEvery + 1).ok());
  EXPECT_EQ(source.Hold(version).error().code, ErrorCode::kUnavailable);
  held.front().reset();
  MoveTo(version);
  EXPECT_EQ(source.Hold(kEvery + 1).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(source.Hold(version).ok());
}

TEST_F(PastVersions, TheModelWaitsForACheckpointThatTheDiskCannotRebuild) {
  ChooseSteps(3);
  MoveTo(2);
  archive_.Drop(book_.at(1).name);
  MoveTo(3);
  EXPECT_TRUE(IsVersion(2, Stored(2)));
  EXPECT_TRUE(chain_.Rebuilds(3));
}

}  // namespace
}  // namespace headwater
