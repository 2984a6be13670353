// What moves between real clients and real stripes after a hub has lost a machine.
#include <fmt/format.h>

#include <random>

#include "main/known_bug.h"
#include "net/relay.h"
#include "numeric/held_digest.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

constexpr std::uint32_t kStripes = 3;
// Handshakes, heartbeats and digests, as a share of a stripe's bytes.
constexpr double kOverhead = 0.1;

// The bytes that the kernel holds on their way to this port.
std::size_t UnreadAt(std::uint16_t number) {
  const std::string port = fmt::format(":{:04X}", number);
  std::ifstream sockets("/proc/self/net/tcp");
  std::size_t bytes = 0;
  for (std::string line, local, remote, state, queues;
       std::getline(sockets, line) >> line >> local >> remote >> state >> queues;) {
    if (local.ends_with(port)) bytes += std::stoul(queues.substr(9), nullptr, 16);
    if (remote.ends_with(port)) bytes += std::stoul(queues, nullptr, 16);
  }
  return bytes;
}

// Its sites make no steps, so each round is that of a new version, and no update is on the wire.
class Shifts : public testing::TestWithParam<int> {
 protected:
  struct Rank {
    Rank(TestHub& hub, const std::string& name, std::uint32_t rank, std::uint32_t ranks)
        : site(hub, name, 0, rank, ranks, hub.layout->tensors()) {}

    std::deque<Relay> relays;  // To each stripe.
    std::array<std::pair<std::size_t, std::size_t>, kStripes> bytes_before{};
    bool deaf = false;
    TestSite site;
  };
  // As shares of the stripe's bytes.
  struct Moved {
    double up = 0;
    double down = 0;
  };

  void Begin(std::uint64_t rows = 600) {
    std::vector<TensorSpec> model = TestModel();
    model[0].shape[0] = rows;
    hub_.layout = std::make_shared<Layout>(*Layout::Of(model));
    hub_.Restart();  // Its stripes now know their addresses, and name them through a relay.
    MakeRound();
  }

  // Two ranks split a matrix by its rows, or `by_columns`.
  void Join(const std::string& name, std::uint32_t ranks = 1, bool by_columns = false) {
    for (std::uint32_t index = 0; index < ranks; ++index) {
      Rank& rank = ranks_.emplace_back(hub_, name, index, ranks);
      SiteOptions& options = rank.site.options;
      options.hub.address.clear();
      for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
        options.hub.address +=
            (stripe == 0 ? "" : ",") + rank.relays.emplace_back(hub_.address(stripe)).address();
      }
      options.events.on_log = [this](bool /*warning*/, std::string_view text) {
        if (text.find("differs from") != std::string_view::npos) ++alarms_;
      };
      if (Tensor& matrix = options.tensors[0]; by_columns) {
        matrix.piece = {{{0, matrix.spec.shape[0]}}, {{std::uint64_t{250} * index, 250}}};
        matrix.first = 0;
      }
      rank.site.StartJoin();
    }
    for (Rank& rank : ranks_) ASSERT_TRUE(rank.site.site || rank.site.FinishJoin().ok());
  }

  void MakeRound() {
    std::vector<float> weights(hub_.layout->values());
    for (std::size_t index = 0; index < hub_.layout->tensors().size(); ++index) {
      for (float& value : hub_.layout->tensor(index).Of(weights))
        value = std::uniform_real_distribution<float>(-1, 1)(random_);
    }
    const std::uint64_t round = hub_->status().round;
    hub_.Adopt(TestHub::VersionOf(++version_), weights);
    for (std::uint64_t seen = 1; seen < version_; ++seen)
      hub_->Vouch(TestHub::VersionOf(seen), true);
    ASSERT_TRUE(Eventually([&] {
      return hub_->status().round > round && std::ranges::all_of(ranks_, [&](const Rank& rank) {
               return rank.deaf || rank.site.record().versions.back().number == version_;
             });
    }));
  }

  static void SetDeaf(Rank& rank, bool deaf) {
    rank.deaf = deaf;
    for (Relay& relay : rank.relays) relay.Mute(deaf);
  }

  void CountFromNow() {
    for (Rank& rank : ranks_) {
      for (StripeId stripe = 0; stripe < kStripes; ++stripe)
        rank.bytes_before[stripe] = {rank.relays[stripe].uploaded(),
                                     rank.relays[stripe].downloaded()};
    }
  }

  Moved MovedBy(const std::string& site, StripeId stripe) const {
    const auto whole = static_cast<double>(BytesOf(stripe));
    Moved moved;
    for (const Rank& rank : ranks_) {
      if (rank.site.options.name != site) continue;
      const auto [up, down] = rank.bytes_before[stripe];
      moved.up += static_cast<double>(rank.relays[stripe].uploaded() - up) / whole;
      moved.down += static_cast<double>(rank.relays[stripe].downloaded() - down) / whole;
    }
    return moved;
  }

  std::size_t BytesOf(StripeId stripe) const {
    return hub_.layout->StripeValues(stripe, kStripes).count * sizeof(float);
  }

  void Lose(std::optional<StripeId> stripe) {
    hub_.Stop();
    for (Rank& rank : ranks_) SetDeaf(rank, false);
    if (stripe) hub_.kept(*stripe) = {};
    hub_.BeginShift(/*had_sites=*/true);
  }

  void AwaitRounds() {
    ASSERT_TRUE(Eventually([&] {
      return std::ranges::all_of(
          ranks_, [&](const Rank& rank) { return rank.site.record().hub_nonce == hub_.nonce(); });
    }));
  }

  // Each rank's P has the bits that a new site gets.
  void ExpectOneModel() {
    MakeRound();
    TestSite fresh(hub_, "fresh" + std::to_string(version_), 0, 0, 1, hub_.layout->tensors());
    ASSERT_TRUE(fresh.Join().ok());
    // A rank reports a model before its worker has added that to P.
    for (Rank& rank : ranks_) {
      EXPECT_TRUE(Eventually([&] {
        rank.site.Step(0, 1, {.refused_update = version_});
        return HasValuesOf(rank.site, fresh);
      })) << rank.site.options.name;
    }
  }

  static bool HasValuesOf(const TestSite& rank, const TestSite& fresh) {
    for (std::size_t index = 0; index < fresh.values.size(); ++index) {
      const Tensor& tensor = rank.options.tensors[index];
      for (std::size_t at = 0; at < tensor.count; ++at) {
        const std::size_t whole = tensor.piece.empty()
                                      ? tensor.first + at
                                      : at / 250 * 500 + tensor.piece[1][0].first + at % 250;
        if (rank.values[index][at] != fresh.values[index][whole]) return false;
      }
    }
    return true;
  }

  // Stripe 1 is lost, and the first rank's gift stops inside its third chunk. The stripe has at
  // least the first.
  void StallAGift() {
    CountFromNow();
    Relay& relay = ranks_[0].relays[1];
    relay.StallAt(relay.uploaded() + BytesOf(1) * 5 / 6);
    Lose(1);
    ASSERT_TRUE(Eventually(
        [&] { return relay.stalled() && UnreadAt(hub_.worker(1).port()) < BytesOf(1) / 3; }));
  }

  TestHub hub_{4, 1h, kStripes};
  std::mt19937 random_{1};
  std::uint64_t version_ = 0;
  std::atomic<int> alarms_ = 0;
  std::deque<Rank> ranks_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Shifts, testing::Range(1, 4), testing::PrintToStringParamName());

// Each stripe then has nearly three chunks.
constexpr std::uint64_t kManyRows = 4608;

TEST_P(Shifts, OnlyLostStripesMoveWhateverRoundsTheRanksAreAt) {
  random_.seed(GetParam());
  Begin();
  Join("rows", 2);
  Join(GetParam() % 2 == 0 ? "columns" : "turned", 2, /*by_columns=*/true);
  Join("single");
  for (int fault = 0; fault < 5; ++fault) {
    for (std::size_t rounds = random_() % 3; rounds > 0; --rounds) {
      for (Rank& rank : ranks_) SetDeaf(rank, rank.deaf || random_() % 2 == 0);
      MakeRound();
    }
    CountFromNow();
    std::set<StripeId> lost;
    do {
      const StripeId stripe = static_cast<std::uint32_t>(random_() % kStripes);
      lost.insert(stripe);
      Lose(stripe);
      if (random_() % 2 == 0) {
        ASSERT_TRUE(Eventually([&] { return hub_->status().round > 0; }));
      }
    } while (random_() % 3 == 0);
    AwaitRounds();
    for (const Rank& rank : ranks_) {
      for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
        if (lost.contains(stripe)) continue;
        const Moved moved = MovedBy(rank.site.options.name, stripe);
        EXPECT_LT(moved.up, kOverhead) << "fault " << fault << ", stripe " << stripe;
        // Two differences are 0.27, and a fault may cut them short.
        EXPECT_LT(moved.down, 0.9) << "fault " << fault << ", stripe " << stripe;
      }
    }
    ExpectOneModel();
  }
  EXPECT_EQ(alarms_, 0);
}

TEST_F(Shifts, OneSiteGivesTheLostStripeAndNoneFetchesAnything) {
  Begin();
  Join("a", 2);
  Join("b");
  for (StripeId lost = 0; lost < kStripes; ++lost) {
    MakeRound();
    CountFromNow();
    Lose(lost);
    AwaitRounds();
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      EXPECT_NEAR(MovedBy("a", stripe).up + MovedBy("b", stripe).up, stripe == lost ? 1 : 0,
                  kOverhead);
      EXPECT_LT(MovedBy("a", stripe).down + MovedBy("b", stripe).down, kOverhead);
    }
  }
  ExpectOneModel();
}

// On a full network, it misses rounds for as long as that stripe's bytes take.
TEST_F(Shifts, KnownBugASiteThatIsARoundBehindTheDonorFetchesNoWholeStripe) {
  Begin();
  Join("donor");
  Join("behind");
  Rank& behind = ranks_[1];
  SetDeaf(behind, true);
  MakeRound();
  for (Relay& relay : behind.relays) relay.StallAt(0);
  CountFromNow();
  Lose(1);
  ASSERT_TRUE(Eventually([&] { return ranks_[0].site.record().hub_nonce == hub_.nonce(); }));
  for (Relay& relay : behind.relays) relay.Resume();
  AwaitRounds();
  EXPECT_LT(MovedBy("behind", 2).down, 0.9);
  KnownBug([&] { EXPECT_LT(MovedBy("behind", 1).down, 0.9); });
  ExpectOneModel();
}

TEST_F(Shifts, AGiftGoesOnAfterASecondFault) {
  Begin(kManyRows);
  Join("site");
  StallAGift();
  Lose(2);
  ranks_[0].relays[1].Resume();
  AwaitRounds();
  EXPECT_LT(MovedBy("site", 1).up, 1.7) << "a new start makes it 1.83";
  EXPECT_LT(MovedBy("site", 0).up, kOverhead);
  ExpectOneModel();
  EXPECT_EQ(alarms_, 0);
}

TEST_F(Shifts, AnotherSiteFinishesTheGiftOfOneThatDies) {
  Begin(kManyRows);
  Join("dies");
  Join("lives");
  ranks_[1].relays[0].StallAt(0);
  StallAGift();
  ranks_.pop_front();
  ranks_[0].relays[0].Resume();
  AwaitRounds();
  EXPECT_LT(MovedBy("lives", 1).up, 0.8);
  ExpectOneModel();
  EXPECT_EQ(alarms_, 0);
}

TEST(HeldDigest, IsTheSameForASiteThatFlushesDenormals) {
  const auto digest = [](float value) {
    std::vector<float> values(kBlockValues, value);
    const Range block{0, kBlockValues};
    return DigestOfHeld({block}, {&block, 1}, Encode(kLossless, values));
  };
  EXPECT_EQ(digest(-1e-42F), digest(0));
  EXPECT_NE(digest(1e-37F), digest(0));
}

TEST_F(Shifts, AKeptModelThatDiffersFromASitesIsNoticedAndReplacesIt) {
  Begin();
  Join("site");
  CountFromNow();
  hub_.Stop();
  hub_.kept(1).published.back() += 1;
  Lose(std::nullopt);
  AwaitRounds();
  EXPECT_EQ(alarms_, 1);
  EXPECT_NEAR(MovedBy("site", 1).down, 1, kOverhead);
  EXPECT_LT(MovedBy("site", 2).down, kOverhead);
  ExpectOneModel();
}

}  // namespace
}  // namespace headwater::regional
