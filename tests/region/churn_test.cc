// A whole Region on a fake clock, with sites that come, go, stall and lose connections at random.
// Each update raises one value of its own, so the deltas show how often it was folded.
// Each stripe gets its orders, and the head its reports, in order and at a pace of their own.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <random>

#include "base/runs.h"
#include "region/head/region.h"
#include "region/stripe/stripe_model.h"
#include "region/stripe/upload.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMarks = 2048;  // For each rank.
constexpr std::uint32_t kRanks = 2;
constexpr std::size_t kSites = 4;
constexpr Duration kSilence = 1s;

class Churn : RegionDriver {
 public:
  Churn(std::uint64_t seed, std::uint32_t stripes)
      : random_(seed),
        config_{.regions = {{.name = "oslo"}},
                .max_staleness = 1000,
                .silence = kSilence,
                .lan_bits = 32,
                .model_bits = 32,
                .stripes = stripes} {
    for (std::size_t index = 0; index < kSites * kRanks; ++index) {
      ranks_.push_back({.site = index / kRanks,
                        .index = static_cast<std::uint32_t>(index % kRanks),
                        .session = index + 1});
    }
    for (StripeId stripe = 0; stripe < stripes; ++stripe) {
      stripes_.emplace_back(config_, stripe).range = layout_->StripeValues(stripe, stripes);
      stripes_.back().model.Reset(*layout_);
    }
    region_.Hold();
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
      for (StripeId stripe = 0; stripe < stripes_.size(); ++stripe) Work(stripe);
      if (region_.held()) Adopt();
      if (faults && Chance(100)) region_.Hold();
      region_.Advance(now_);
    }
  }

  void Grant() { region_.OnGranted(1); }
  void StopWork() { working_ = false; }

  void ExpectEachUpdateOnceOnAllRanks() {
    std::vector<float> progress;
    for (Stripe& stripe : stripes_) {
      for (const Blob& piece : stripe.model.Seal({1, kLossless}).pieces) {
        const std::size_t count = (piece->size() - 1) / sizeof(float);
        progress.resize(progress.size() + count);
        AddDecoded(*piece, 1, std::span(progress).last(count));
      }
      EXPECT_EQ(stripe.staged.size(), 0);
      EXPECT_LE(stripe.kept.size(), ModelFeed::kDifferences + 1);
    }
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
    std::set<StripeId> unattached;
    std::set<StripeId> unsent;    // Of the update that it has credit for.
    std::set<StripeId> streamed;  // Of the next model.
    std::optional<RegionalLabel> held;
    std::uint64_t round = 0;
    std::uint64_t settled = 0;
    std::vector<std::uint64_t> marks;  // By update.
    bool untaken = false;
    std::map<std::uint64_t, float> shares;
  };

  struct Stripe {
    Stripe(const ClusterConfig& config, StripeId stripe) : model(config, stripe) {}

    StripeModel model;
    Range range;
    std::deque<proto::RegionOrder> orders;
    std::deque<proto::RegionReport> reports;
    std::set<ConnectionId> invited;
    std::map<ConnectionId, UpdateId> expected;
    std::map<UpdateId, std::vector<StagedPart>> staged;
    std::set<std::pair<std::uint64_t, bool>> kept;
  };

  bool Chance(std::uint64_t one_in) { return random_() % one_in == 0; }

  void Adopt() {
    region_.OnAdopted(layout_, {version_++}, {});
    region_.Release();
  }

  void Work(StripeId index) {
    Stripe& stripe = stripes_[index];
    for (; !stripe.orders.empty() && !Chance(8); stripe.orders.pop_front()) {
      Obey(index, stripe.orders.front());
    }
    for (; !stripe.reports.empty() && !Chance(8); stripe.reports.pop_front()) {
      ASSERT_TRUE(region_.OnReport(index, stripe.reports.front(), now_).ok());
    }
  }

  void Obey(StripeId index, const proto::RegionOrder& order) {
    Stripe& stripe = stripes_[index];
    if (order.has_open()) stripe.invited.insert(order.open().connection());
    if (order.has_drop()) stripe.staged.erase(order.drop());
    if (order.has_expect()) {
      for (const ConnectionId connection : order.expect().connections()) {
        stripe.expected[connection] = order.expect().update();
      }
      stripe.staged[order.expect().update()];
    }
    if (order.has_forget()) {
      ASSERT_EQ(stripe.kept.erase({order.forget().round(), order.forget().whole()}), 1);
    }
    if (order.has_stream()) {
      const auto& model = order.stream().model();
      ASSERT_TRUE(stripe.kept.contains({model.round(), model.whole()}));
      for (const ConnectionId connection : order.stream().connections()) {
        const auto rank = std::ranges::find(ranks_, connection, &Rank::connection);
        if (rank != ranks_.end()) rank->streamed.insert(index);
      }
    }
    if (order.has_pass()) MakePass(stripe, order.pass());
  }

  static void MakePass(Stripe& stripe, const proto::RegionPass& pass) {
    StripeModel::Work work{.pass = pass};
    for (const auto& update : pass.updates()) {
      work.updates.push_back({std::move(stripe.staged[update.update()]), update.weight()});
      stripe.staged.erase(update.update());
    }
    const StripeModel::Done done = stripe.model.Run(work);
    if (done.model) stripe.kept.emplace(pass.round(), pass.kind() == proto::RegionPass::COPY);
    *stripe.reports.emplace_back().mutable_passed() = done.report;
  }

  [[nodiscard]] std::vector<HeldRun> Holds(const Rank& rank, StripeId stripe) const {
    return HeldRunsOf(Share{{rank.index * kMarks, kMarks}}.Within(stripes_[stripe].range),
                      layout_->parameter_values());
  }

  [[nodiscard]] std::set<StripeId> Touched(const Rank& rank) const {
    std::set<StripeId> touched = {0};
    for (StripeId stripe = 1; stripe < stripes_.size(); ++stripe) {
      if (!Holds(rank, stripe).empty()) touched.insert(stripe);
    }
    return touched;
  }

  void Disturb(Rank& rank) {
    if (Chance(500)) rank.paused_until = now_ + static_cast<int>(random_() % 200) * 10ms;
    if (rank.connection != 0 && Chance(300)) {
      const StripeId stripe = Chance(2) ? StripeId() : *Touched(rank).rbegin();
      if (stripe == 0) {
        region_.OnClosed(rank.connection, "cut");
      } else {
        stripes_[stripe].reports.emplace_back().mutable_closed()->set_connection(rank.connection);
      }
    }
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
    std::erase_if(rank.unattached, [&](StripeId stripe) { return Attach(rank, stripe); });
    std::erase_if(rank.unsent,
                  [&](StripeId stripe) { return !Chance(3) && Deliver(rank, stripe); });
    while (!rank.inbox.empty() && !Chance(3)) {
      if (rank.inbox.front().has_model() && rank.streamed != Touched(rank)) break;
      const proto::ToSite message = std::move(rank.inbox.front());
      rank.inbox.pop_front();
      Read(rank, message);
    }
  }

  void Dial(Rank& rank) {
    rank.connection = ++last_connection_;
    rank.spoke_at = now_;
    rank.unsent = rank.streamed = {};
    rank.unattached = Touched(rank);
    rank.unattached.erase(0);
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

  bool Attach(const Rank& rank, StripeId stripe) {
    if (!stripes_[stripe].invited.contains(rank.connection)) return false;
    stripes_[stripe].reports.emplace_back().set_attached(rank.connection);
    return true;
  }

  void Read(Rank& rank, const proto::ToSite& message) {
    ASSERT_FALSE(message.has_refusal());
    if (message.has_welcome()) rank.untaken = message.welcome().last_taken() < rank.marks.size();
    if (message.has_model()) TakeModel(rank, message.model());
    if (message.has_call()) Offer(rank);
    if (message.has_credit()) {
      rank.unsent = Touched(rank);
      rank.untaken = false;
    }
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
    for (const StripeId stripe : std::exchange(rank.streamed, {})) {
      stripes_[stripe].reports.emplace_back().mutable_sent()->add_connections(rank.connection);
    }
  }

  void Offer(Rank& rank) {
    const Rank& other = ranks_[rank.site * kRanks + 1 - rank.index];
    if (!rank.untaken && (working_ || other.marks.size() > rank.marks.size())) {
      rank.marks.push_back(rank.index * kMarks + next_mark_.at(rank.index)++);
      rank.untaken = true;
    }
    proto::FromSite message;
    message.mutable_offer()->set_update(rank.untaken ? rank.marks.size() : 0);
    message.mutable_offer()->set_steps(1);
    message.mutable_offer()->set_tokens(1 + random_() % 100);
    message.mutable_offer()->set_base_version(version_);
    region_.OnMessage(rank.connection, message, now_);
  }

  bool Deliver(Rank& rank, StripeId index) {
    Stripe& stripe = stripes_[index];
    const auto expected = stripe.expected.extract(rank.connection);
    if (!expected) return false;
    std::vector<float> values(layout_->values());
    values.at(rank.marks.back()) = 1;
    Upload upload(std::make_shared<std::vector<HeldRun>>(Holds(rank, index)),
                  layout_->parameter_values(), kLossless);
    for (const auto& [run, gaps] : Holds(rank, index)) {
      proto::Chunk chunk;
      chunk.add_runs()->set_first(run.first);
      chunk.mutable_runs(0)->set_count(run.count);
      EXPECT_TRUE(upload.Add(chunk, Encode(kLossless, run.Of(values))).ok());
    }
    stripe.staged.at(expected.mapped()).push_back(upload.Take());
    senders_[expected.mapped()].insert(rank.session);
    const auto owes = [&](const auto& other) { return other.second == expected.mapped(); };
    if (std::ranges::any_of(stripe.expected, owes)) return true;
    proto::RegionReport::Uploaded& uploaded = *stripe.reports.emplace_back().mutable_uploaded();
    uploaded.set_update(expected.mapped());
    uploaded.set_finite(true);
    return true;
  }

  Rank& On(ConnectionId connection) {
    const auto rank = std::ranges::find(ranks_, connection, &Rank::connection);
    return ranks_.at(static_cast<std::size_t>(rank - ranks_.begin()));
  }

  void Send(ConnectionId connection, proto::ToSite message) override {
    On(connection).inbox.push_back(std::move(message));
  }
  [[nodiscard]] bool HasUnread(ConnectionId /*connection*/) const override { return false; }

  void Disconnect(ConnectionId connection) override {
    On(connection).inbox.clear();
    On(connection).connection = 0;
  }
  void Order(StripeId stripe, const proto::RegionOrder& order) override {
    stripes_[stripe].orders.push_back(order);
    if (stripe != 0) return;
    for (const auto& update : order.pass().updates()) {
      EXPECT_EQ(senders_[update.update()].size(), kRanks);
      for (const std::uint64_t session : senders_[update.update()]) {
        folded_in_[session].push_back(order.pass().round());
      }
    }
  }

  static constexpr std::uint64_t kNonce = 77;
  std::mt19937_64 random_;
  Instant now_ = Instant() + 1h;
  ClusterConfig config_;
  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {kRanks * kMarks}}}));
  Region region_{config_, 0, kNonce, *this};
  std::vector<Rank> ranks_;
  std::deque<Stripe> stripes_;
  std::map<UpdateId, std::set<std::uint64_t>> senders_;            // Their sessions.
  std::map<std::uint64_t, std::vector<std::uint64_t>> folded_in_;  // Rounds, by session.
  std::array<std::uint64_t, kRanks> next_mark_{};
  ConnectionId last_connection_ = 0;
  std::uint64_t version_ = 0;
  bool working_ = true;
};

class ChurnTest : public testing::TestWithParam<int> {};

// The parameter is the first seed, which also sets the number of stripes.
TEST_P(ChurnTest, EveryUpdateIsFoldedOnceAndWholeAndHasOneReceipt) {
  spdlog::set_level(spdlog::level::warn);
  for (std::uint64_t seed = GetParam(); seed <= 200 && !HasFailure(); seed += 4) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Churn churn(seed, 1 + seed % 4);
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

INSTANTIATE_TEST_SUITE_P(Seeds, ChurnTest, testing::Range(1, 5));

}  // namespace
}  // namespace headwater::regional
