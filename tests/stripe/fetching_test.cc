// Several hubs fetch one payload at once, over links that each carry a shard in a tick.
#include <gtest/gtest.h>

#include <deque>

#include "base/convert.h"
#include "base/digest.h"
#include "global/stripe/backlog.h"
#include "global/stripe/fetcher.h"
#include "global/stripe/scatter.h"

namespace headwater {
namespace {

constexpr RegionId kHubs = 8;
constexpr std::uint32_t kShards = 256;
constexpr std::size_t kShardBytes = 100;
constexpr Duration kTick = std::chrono::milliseconds(20);

class Hub : PayloadStore, Wan, Jobs {
 public:
  Hub(RegionId self, std::deque<Hub>& hubs, const Instant& now)
      : hubs_(hubs), context_{config_, self, book_, *this, *this, log_, [&now] { return now; },
                              [] {}} {}

  void Think(const WantedPayload& wanted) {
    for (auto& job : std::exchange(jobs_, {})) job();
    fetcher_.Pursue(!wants_ || archive.Holds(wanted.payload) ? std::vector<WantedPayload>{}
                                                             : std::vector{wanted});
  }
  void Tick(const WantedPayload& wanted) {
    Think(wanted);
    if (parcels_.empty()) return;
    const auto& [to, parcel] = parcels_.front();
    proto::ParcelHeader header;
    header.ParseFromString(parcel.header);
    hubs_[to].fetcher_.OnShard(context_.self, wanted.id, header.shard(), parcel.body);
    parcels_.pop_front();
  }
  void WantNothing() { wants_ = false; }
  [[nodiscard]] std::size_t queued() const { return parcels_.size(); }
  // Returns its number of shards.
  std::uint32_t LearnModel() {
    proto::StripeOrders orders;
    *orders.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {1 << 20}}});
    orders.add_steps();
    book_.Take(orders);
    return book_.layout()->shards();
  }
  void AddSpare() { config_.regions[context_.self].machines.resize(2); }

 private:
  void Send(RegionId to, std::string bytes) override {
    proto::HubMessage message;
    message.ParseFromString(bytes);
    Hub& peer = hubs_[to];
    peer.jobs_.emplace_back([&peer, from = context_.self, message] {
      if (message.has_want_shards()) peer.archive.Serve(from, message.want_shards());
      if (message.has_lack_shards()) peer.fetcher_.OnLack(from, message.lack_shards());
    });
  }
  void Send(RegionId to, Parcel parcel) override { parcels_.emplace_back(to, std::move(parcel)); }
  void Cancel(std::uint64_t group) override {
    std::erase_if(parcels_, [group](const auto& each) { return each.second.group == group; });
  }
  [[nodiscard]] LinkState link() const override { return {kShardBytes / ToSeconds(kTick)}; }

  void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
    jobs_.push_back(std::move(job));
    jobs_.push_back(std::move(done));
  }

  std::vector<StoredPayload> List() override { return {}; }
  Status Put(const PayloadId& /*id*/, std::uint32_t shard, ByteView bytes) override {
    shards_[shard] = CopyBytes(bytes);
    return {};
  }
  Result<SealedPayload> Seal(const Digest& /*name*/) override {
    std::vector<Digest> parts;
    for (const auto& [shard, bytes] : shards_) parts.push_back(DigestOf(bytes));
    return SealedPayload{DigestOfParts(parts), kShards * kShardBytes};
  }
  Result<Bytes> Get(const Digest& /*name*/, std::uint32_t shard) override {
    return shards_.at(shard);
  }
  void Remove(const Digest& /*name*/) override { shards_.clear(); }
  Result<Scrubbed> Scrub(const Digest& /*name*/, std::uint64_t /*from*/) override {
    return Scrubbed();
  }
  std::optional<StoredPayload> Recheck(const Digest& /*name*/) override { return std::nullopt; }
  void SetAside(const Digest& name) override { Remove(name); }
  void ClearAside() override {}

  std::deque<Hub>& hubs_;
  ClusterConfig config_{.regions = std::vector<RegionConfig>(kHubs)};
  StepBook book_{0, 1};
  spdlog::logger log_{"silent"};
  StripeContext context_;
  std::map<std::uint32_t, Bytes> shards_;
  std::deque<std::function<void()>> jobs_;
  std::deque<std::pair<RegionId, Parcel>> parcels_;
  bool wants_ = true;

 public:
  Archive archive{context_, *this, [](auto&&...) {}};
  Backlog backlog{context_, archive};
  Combiner combiner{context_, archive};
  Scatter scatter{context_, combiner};

 private:
  Fetcher fetcher_{context_, archive};
};

// Hub 1 asks hub 0 for a payload, until `end_need` is done to it.
void ExpectWithdrawal(
    const std::function<void(Hub&, const WantedPayload&, const Shards&)>& end_need) {
  const Instant now = Instant() + std::chrono::hours(1);
  std::deque<Hub> hubs;
  for (RegionId region = 0; region < kHubs; ++region) hubs.emplace_back(region, hubs, now);
  WantedPayload wanted{{{1, 1}, PayloadKind::kStep, 1, kShards}};
  const Shards payload(kShards, MakeBlob(Bytes(kShardBytes, std::byte{1})));
  hubs[0].archive.AddAll(wanted.id, payload);
  hubs[0].Tick(wanted);
  wanted.payload = hubs[0].archive.Sealed(wanted.id.name).value();
  for (int turn = 0; turn < 8; ++turn) hubs[turn % 2].Think(wanted);
  ASSERT_GT(hubs[0].queued(), 0);
  end_need(hubs[1], wanted, payload);
  for (int turn = 0; turn < 8; ++turn) hubs[turn % 2].Think(wanted);
  EXPECT_EQ(hubs[0].queued(), 0);
}

TEST(FetchingTest, AHubThatGetsAPayloadElsewhereWithdrawsItsRequests) {
  ExpectWithdrawal([](Hub& hub, const WantedPayload& wanted, const Shards& payload) {
    hub.archive.AddAll(wanted.id, payload);
  });
}

TEST(FetchingTest, AHubThatNoLongerWantsAPayloadWithdrawsItsRequests) {
  ExpectWithdrawal([](Hub& hub, const WantedPayload&, const Shards&) { hub.WantNothing(); });
}

TEST(FetchingTest, WithSparesACheckpointWaitsASecondForALoanAndBorrowsNoBudgetMeanwhile) {
  Instant now = Instant() + std::chrono::hours(1);
  std::deque<Hub> hubs;
  for (RegionId region = 0; region < 2; ++region) hubs.emplace_back(region, hubs, now);
  hubs[1].AddSpare();
  const auto fetches = [](Hub& hub) {
    std::vector<WantedPayload> wanted{{{{1, 1}, PayloadKind::kCheckpoint, 1, kShards}},
                                      {{{1, 2}, PayloadKind::kStep, 2, kShards}}};
    hub.backlog.Admit(wanted);
    proto::StripeReport report;
    hub.backlog.Describe(report);
    EXPECT_NE(report.backlog() == proto::StripeReport::FETCHING, wanted[0].later);
    EXPECT_FALSE(wanted[1].later);
    return !wanted[0].later;
  };
  EXPECT_TRUE(fetches(hubs[0]));
  EXPECT_FALSE(fetches(hubs[1]));
  now += std::chrono::seconds(1);
  EXPECT_TRUE(fetches(hubs[1]));
}

TEST(FetchingTest, LaggardsShareWhatTheyGetFromALoneHolder) {
  Instant now = Instant() + std::chrono::hours(1);
  std::deque<Hub> hubs;
  for (RegionId region = 0; region < kHubs; ++region) hubs.emplace_back(region, hubs, now);
  WantedPayload wanted{{{1, 1}, PayloadKind::kStep, 1, kShards}};
  Shards payload;
  for (std::uint32_t shard = 0; shard < kShards; ++shard) {
    payload.push_back(MakeBlob(Bytes(kShardBytes, static_cast<std::byte>(shard))));
  }
  hubs[0].archive.AddAll(wanted.id, payload);
  hubs[0].Tick(wanted);
  wanted.payload = hubs[0].archive.Sealed(wanted.id.name).value();

  const auto holds = [&](const Hub& hub) { return hub.archive.Holds(wanted.payload); };
  std::uint32_t ticks = 0;
  for (; ticks < kHubs * kShards && !std::ranges::all_of(hubs, holds); ++ticks, now += kTick) {
    for (Hub& hub : hubs) hub.Tick(wanted);
  }
  RecordProperty("ticks", static_cast<int>(ticks));
  // The holder alone would need 7 * kShards.
  EXPECT_LT(ticks, 2 * kShards);
}

TEST(FetchingTest, AllPeersTogetherOweARepairLessThanASecondOfTheLink) {
  Instant now = Instant() + std::chrono::hours(1);
  std::deque<Hub> hubs;
  for (RegionId region = 0; region < kHubs; ++region) hubs.emplace_back(region, hubs, now);
  WantedPayload wanted{.id = {{1, 1}, PayloadKind::kStep, 1, kShards}, .repair = true};
  for (RegionId holder = 1; holder < kHubs; ++holder) {
    hubs[holder].archive.AddAll(wanted.id,
                                Shards(kShards, MakeBlob(Bytes(kShardBytes, std::byte{1}))));
    hubs[holder].Tick(wanted);
  }
  wanted.payload = hubs[1].archive.Sealed(wanted.id.name).value();

  std::size_t most_queued = 0;
  for (std::uint32_t tick = 0; tick < kShards; ++tick, now += kTick) {
    std::size_t queued = 0;
    for (Hub& hub : hubs) {
      hub.Tick(wanted);
      queued += hub.queued();
    }
    most_queued = std::max(most_queued, queued);
  }
  EXPECT_TRUE(hubs[0].archive.Holds(wanted.payload));
  EXPECT_LT(most_queued, std::chrono::seconds(1) / kTick);
}

TEST(ScatterTest, OnlyAShardsOwnerHasItsPieceQueuedHoweverOftenShardsMove) {
  const Instant now;
  std::deque<Hub> hubs;
  Hub& hub = hubs.emplace_back(0, hubs, now);
  const std::uint32_t shards = hub.LearnModel();
  const DeltaId delta{0, 1, 1};
  hub.scatter.Add(delta, 1, Shards(shards, MakeBlob(Bytes(kShardBytes, std::byte{1}))));
  std::uint64_t draws = 0;
  for (int move = 0; move < 20; ++move) {
    proto::Agenda agenda;
    for (std::uint32_t shard = 0; shard < shards; ++shard)
      agenda.add_owners(static_cast<std::uint32_t>(1 + SeedOf({++draws}) % 3));
    hub.scatter.Follow(agenda);
    proto::WantPieces stale;
    *stale.mutable_delta() = ToProto(delta);
    stale.add_shards(0);
    hub.scatter.OnWant(1 + agenda.owners(0) % 3, stale);
    ASSERT_EQ(hub.queued(), shards);
  }
}

}  // namespace
}  // namespace headwater
