// A whole Region on a fake clock, with sites that come, go, stall and lose connections at random.
// Each update raises one value of its own, so the deltas show how often it was folded.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <random>

#include "region/region.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMarks = 2048;  // For each rank.
constexpr std::uint32_t kRanks = 2;
constexpr std::size_t kSites = 4;
constexpr Duration kSilence = 1s;

class Churn : RegionDriver {
 public:
  explicit Churn(std::uint64_t seed) : random_(seed) {
    for (std::size_t index = 0; index < kSites * kRanks; ++index) {
      ranks_.push_back({.site = index / kRanks,
                        .index = static_cast<std::uint32_t>(index % kRanks),
                        .session = index + 1});
    }
    Adopt();
  }

  void Run(int ticks, bool faults) {
    for (int tick = 0; tick < ticks && !testing::Test::HasFailure(); ++tick) {
      now_ += 10ms;
      for (Rank& rank : ranks_) {
        if (faults) Disturb(rank);
        if (now_ >= rank.paused_until) Act(rank);
        if (rank.connection != 0) {
          ASSERT_LE(now_ - rank.spoke_at, kSilence);
        }
      }
      if (!jobs_.empty() && Chance(2)) {
        jobs_.front()();
        jobs_.pop_front();
      }
      if (faults && Chance(100)) Adopt();
      region_.Advance(now_);
    }
  }

  void Grant() { region_.OnGranted(1); }
  void StopWork() { working_ = false; }

  void ExpectEachUpdateOnceOnAllRanks() {
    std::vector<float> progress;
    model_.Close([&](auto all) { progress.assign(all.begin(), all.end()); });
    std::vector<float> expected(progress.size());
    for (const Rank& rank : ranks_) {
      EXPECT_GT(rank.marks.size(), 10);
      ASSERT_EQ(rank.shares.size(), rank.marks.size());
      EXPECT_EQ(rank.settled, rank.marks.size());
      EXPECT_EQ(rank.shares, ranks_[rank.site * kRanks].shares);
      EXPECT_NEAR(static_cast<double>(rank.round), static_cast<double>(region_.status().round), 2);
      for (const auto& [update, share] : rank.shares) expected[rank.marks[update - 1]] = share;
    }
    EXPECT_EQ(progress, expected);
  }

 private:
  struct Rank {
    std::size_t site = 0;
    std::uint32_t index = 0;
    std::uint64_t session = 0;
    ConnectionId connection = 0;
    Instant paused_until;
    Instant spoke_at;
    std::deque<proto::ToSite> inbox;
    std::optional<Upload> upload;
    std::optional<RegionalLabel> held;
    std::uint64_t round = 0;
    std::uint64_t settled = 0;
    std::vector<std::uint64_t> marks;  // By update.
    bool untaken = false;
    std::map<std::uint64_t, float> shares;
  };

  bool Chance(std::uint64_t one_in) { return random_() % one_in == 0; }

  void Adopt() {
    std::optional<Publication> first;
    model_.Adopt(
        layout_, {version_++}, {}, [](auto, auto) {}, first);
    if (first) region_.OnPublished(*first);
    region_.OnAdopted(first.has_value());
  }

  void Disturb(Rank& rank) {
    if (Chance(500)) rank.paused_until = now_ + static_cast<int>(random_() % 200) * 10ms;
    if (rank.connection != 0 && Chance(300)) region_.OnClosed(rank.connection, "cut");
  }

  void Act(Rank& rank) {
    if (rank.connection == 0) {
      Dial(rank);
      return;
    }
    rank.spoke_at = now_;
    region_.OnHeard(rank.connection, now_);
    proto::FromSite heartbeat;
    heartbeat.mutable_heartbeat()->set_step_seconds(0.02 * static_cast<double>(1 + rank.site));
    region_.OnMessage(rank.connection, heartbeat, now_);
    while (!rank.inbox.empty() && !Chance(3)) {
      const proto::ToSite message = std::move(rank.inbox.front());
      rank.inbox.pop_front();
      Read(rank, message);
    }
  }

  void Dial(Rank& rank) {
    rank.connection = ++last_connection_;
    rank.spoke_at = now_;
    Applicant hello{.name = std::to_string(rank.site),
                    .rank = rank.index,
                    .ranks = kRanks,
                    .session = rank.session,
                    .layout = layout_,
                    .holds = {{rank.index * kMarks, kMarks}},
                    .held = rank.held,
                    .last_receipt = rank.shares.size()};
    if (rank.held) hello.newest_seen = rank.held->version;
    region_.OnHello(rank.connection, std::move(hello), now_);
  }

  void Read(Rank& rank, const proto::ToSite& message) {
    ASSERT_FALSE(message.has_refusal());
    if (message.has_welcome()) rank.untaken = message.welcome().last_taken() < rank.marks.size();
    if (message.has_model()) TakeModel(rank, message.model());
    if (message.has_call()) Offer(rank);
    if (message.has_credit()) Deliver(rank);
    if (message.has_receipt()) {
      ASSERT_TRUE(
          rank.shares.emplace(message.receipt().last_update(), message.receipt().share()).second);
      ASSERT_EQ(message.receipt().last_update(), rank.shares.size());
    }
  }

  void TakeModel(Rank& rank, const proto::Model& model) {
    if (model.kind() == proto::Model::DIFFERENCE) {
      ASSERT_EQ(model.base_round(), rank.round);
    }
    ASSERT_GT(model.label().round(), rank.round);
    ASSERT_GE(model.label().version().number(), rank.held ? rank.held->version.number : 0);
    rank.round = model.label().round();
    rank.settled = model.settled_update();
    ASSERT_EQ(rank.settled, std::ranges::count_if(folded_in_[rank.session],
                                                  [&](auto round) { return round <= rank.round; }));
    rank.held = RegionalLabel{{model.label().version().number()}, kNonce, rank.round};
    region_.OnModelSent(rank.connection);
  }

  void Offer(Rank& rank) {
    const Rank& other = ranks_[rank.site * kRanks + 1 - rank.index];
    if (!rank.untaken && (working_ || other.marks.size() > rank.marks.size())) {
      rank.marks.push_back(rank.index * kMarks + next_mark_.at(rank.index)++);
      rank.untaken = true;
    }
    proto::FromSite message;
    message.mutable_offer()->set_update(rank.untaken ? rank.marks.size() : 0);
    message.mutable_offer()->set_tokens(1 + random_() % 100);
    message.mutable_offer()->set_base_version(version_);
    region_.OnMessage(rank.connection, message, now_);
  }

  void Deliver(Rank& rank) {
    std::vector<float> values(kMarks);
    values.at(rank.marks.back() % kMarks) = 1;
    proto::Chunk chunk;
    chunk.set_last(true);
    chunk.add_runs()->set_first(rank.index * kMarks);
    chunk.mutable_runs(0)->set_count(kMarks);
    ASSERT_TRUE(rank.upload.value().Add(chunk, Encode(kLossless, values)).ok());
    rank.untaken = false;
    region_.OnUploaded(rank.connection, rank.upload->Take(), now_);
  }

  Rank& On(ConnectionId connection) {
    const auto rank = std::ranges::find(ranks_, connection, &Rank::connection);
    return ranks_.at(static_cast<std::size_t>(rank - ranks_.begin()));
  }

  void Send(ConnectionId connection, proto::ToSite message) override {
    On(connection).inbox.push_back(std::move(message));
  }
  void Disconnect(ConnectionId connection) override {
    On(connection).inbox.clear();
    On(connection).connection = 0;
  }
  void Expect(ConnectionId connection, Upload upload) override {
    On(connection).upload = std::move(upload);
  }
  void Stream(ModelFeed::Transfer transfer, const std::vector<Range>& /*holds*/) override {
    *On(transfer.connection).inbox.emplace_back().mutable_model() = std::move(transfer.header);
  }
  void Gather(std::vector<SiteUpdate> /*updates*/) override { FAIL() << "credit is ample"; }
  void Seed(SiteUpdate /*weights*/, std::optional<RegionalLabel> /*label*/) override {
    FAIL() << "the hub has a model";
  }
  void CopyModel() override {
    jobs_.emplace_back([this] { region_.OnCopied(model_.Whole()); });
  }
  void Fold(std::vector<SiteUpdate> updates, double seconds) override {
    jobs_.emplace_back([this, updates = std::move(updates), seconds] {
      const Publication publication = model_.Fold(updates, seconds);
      for (const SiteUpdate& update : updates) {
        EXPECT_EQ(update.sources.size(), kRanks);
        for (const auto& source : update.sources) {
          folded_in_[source.session].push_back(publication.label.round);
        }
      }
      region_.OnFolded(publication, now_);
    });
  }

  static constexpr std::uint64_t kNonce = 77;
  std::mt19937_64 random_;
  Instant now_ = Instant() + 1h;
  ClusterConfig config_{.max_staleness = 1000, .silence = kSilence, .lan_bits = 32};
  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {kRanks * kMarks}}}));
  RegionalModel model_{config_, kNonce};
  Region region_{config_, 0, kNonce, *this};
  std::vector<Rank> ranks_;
  std::deque<std::function<void()>> jobs_;
  std::map<std::uint64_t, std::vector<std::uint64_t>> folded_in_;  // Rounds, by session.
  std::array<std::uint64_t, kRanks> next_mark_{};
  ConnectionId last_connection_ = 0;
  std::uint64_t version_ = 0;
  bool working_ = true;
};

TEST(Churn, EveryUpdateIsFoldedOnceAndWholeAndHasOneReceipt) {
  spdlog::set_level(spdlog::level::warn);
  for (std::uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Churn churn(seed);
    churn.Run(500, true);
    churn.Grant();
    churn.Run(2000, true);
    churn.Run(300, false);
    churn.StopWork();
    churn.Run(300, false);
    churn.ExpectEachUpdateOnceOnAllRanks();
  }
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace headwater::regional
