// Nothing that sites send, in any order, may end their hub.
#include <gtest/gtest.h>

#include "base/convert.h"
#include "data/positions.h"
#include "region/head/region.h"
#include "region/stripe/stripe_model.h"
#include "region/stripe/upload.h"
#include "sim/random.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

std::shared_ptr<const Layout> LayoutOf(std::uint64_t rows) {
  return std::make_shared<const Layout>(*Layout::Of(
      {{.name = "w", .shape = {rows, 32}}, {.name = "mean", .shape = {256}, .buffer = true}}));
}

Version VersionOf(std::uint64_t number) { return {number, {7, number}}; }

// A Region with one real stripe, on a fake clock. It fails the test where a hub would abort.
class DrivenRegion : RegionDriver {
 public:
  struct Rank {
    bool called = false;
    bool called_last = false;
    bool dismissed = false;
    std::uint64_t refusals_of_peers = 0;
    proto::RegionOrder::Open open;
    std::optional<proto::RegionOrder::Expect> expected;
  };

  proto::Hello HelloOf(const std::string& name, std::uint32_t rank, std::uint32_t of,
                       const Layout& model) {
    proto::Hello hello;
    hello.set_name(name);
    hello.set_rank(rank);
    hello.set_ranks(of);
    hello.set_session(last_connection_ + 1);
    *hello.mutable_model() = ToProto(model.tensors());
    *hello.mutable_holds() = ToProto(Share{{rank * model.values() / of, model.values() / of}});
    return hello;
  }

  void Greet(const proto::Hello& hello) {
    ranks[++last_connection_];
    Result<Applicant> applicant =
        ReadHello(hello, {.role = Role::kSite, .region = "oslo", .name = hello.name()}, "oslo");
    if (!applicant.ok()) return region.OnBadHello(last_connection_, hello.name(), "it is bad");
    region.OnHello(last_connection_, *std::move(applicant), now);
  }

  void HangUp(ConnectionId connection) {
    region.OnClosed(connection, "it hung up");
    ranks.erase(connection);
  }

  void UploadFrom(Rank& rank, float value) {
    const proto::RegionOrder::Expect order = std::exchange(rank.expected, std::nullopt).value();
    const std::uint64_t parameters = rank.open.parameter_values();
    const auto runs = std::make_shared<std::vector<HeldRun>>(
        HeldRunsOf(*FromProto(rank.open.holds(), Layout::kMaxValues), parameters));
    const Codec codec = order.lossless() ? kLossless : Codec{static_cast<double>(config_.lan_bits)};
    Upload upload(runs, parameters, codec);
    for (const HeldRun& run : *runs) {
      proto::Chunk chunk;
      chunk.add_runs()->set_first(run.range.first);
      chunk.mutable_runs(0)->set_count(run.values());
      std::vector values(run.values(), value);
      ASSERT_TRUE(
          upload.Add(chunk, Encode(LanCodec(codec, run.range.first >= parameters), values)).ok());
    }
    std::vector<StagedPart>& parts = staged_[order.update()];
    parts.push_back(upload.Take());
    if (std::ssize(parts) < order.connections_size()) return;
    Squares squares;
    for (const StagedPart& part : parts) squares += part.squares;
    proto::RegionReport::Uploaded& uploaded = *reports_.emplace_back().mutable_uploaded();
    uploaded.set_update(order.update());
    uploaded.set_finite(squares.finite);
    uploaded.set_parameter_squares(squares.parameters);
  }

  void Tick(Duration time) {
    for (const proto::RegionReport& report : std::exchange(reports_, {}))
      EXPECT_TRUE(region.OnReport(0, report, now).ok());
    region.Advance(now += time);
  }

  // Hands in the open delta, and adopts the next version.
  void MakeVersion() {
    region.Hold();
    while (!region.held()) Tick(10ms);
    const Version next = VersionOf(versions++);
    if (region.MoveOnto(*layout, next, 0) == RegionalTier::Move::kAnew) stripe_.Reset(*layout);
    region.OnAdopted(layout, next, {});
    if (next.number == 0) region.OnGranted(1);
    const ClosedDelta closed = region.Close(std::nullopt);
    region.Release();
    proto::Judgement judgement;
    *judgement.mutable_delta() = ToProto(DeltaId{0, 1, closed.sequence});
    *judgement.mutable_tally() = closed.tally;
    judgement.set_applied(true);
    region.OnJudged(judgement, next.number);
    deltas_with_work += closed.steps > 0 ? 1 : 0;
  }

 private:
  ClusterConfig config_{.regions = {{.name = "oslo"}}};

 public:
  std::shared_ptr<const Layout> layout = LayoutOf(32);
  Instant now{1h};
  std::map<ConnectionId, Rank> ranks;  // Those whose connections are open.
  std::uint64_t versions = 0;
  int deltas_with_work = 0;
  Region region{config_, 0, 1, *this};

 private:
  void Send(ConnectionId connection, proto::ToSite message) override {
    Rank& rank = ranks.at(connection);
    rank.called |= message.has_call();
    rank.called_last |= message.call().last();
    for (const proto::NewestUpdate& update : message.peers().updates())
      rank.refusals_of_peers += update.refusal().empty() ? 0 : 1;
  }
  void Disconnect(ConnectionId connection) override { ranks.at(connection).dismissed = true; }
  [[nodiscard]] bool HasUnread(ConnectionId connection) const override {
    return ranks.at(connection).dismissed;
  }

  void Order(StripeId /*stripe*/, const proto::RegionOrder& order) override {
    if (order.has_open()) ranks.at(order.open().connection()).open = order.open();
    for (const ConnectionId connection : order.expect().connections())
      ranks.at(connection).expected = order.expect();
    if (order.has_forget()) kept_.erase({order.forget().round(), order.forget().whole()});
    for (const ConnectionId connection : order.stream().connections()) {
      EXPECT_TRUE(kept_.contains({order.stream().model().round(), order.stream().model().whole()}));
      reports_.emplace_back().mutable_sent()->add_connections(connection);
    }
    if (order.has_pass()) MakePass(order.pass());
  }

  void MakePass(const proto::RegionPass& pass) {
    StripeModel::Work work{.pass = pass};
    if (pass.has_model())
      work.layout = std::make_shared<Layout>(*Layout::Of(FromProto(pass.model())));
    for (const proto::RegionPass::Weighted& update : pass.updates()) {
      work.updates.push_back(
          {std::move(staged_.at(update.update())), update.weight(), update.plain()});
      EXPECT_TRUE(std::isfinite(update.weight()));
      for (const StagedPart& part : work.updates.back().parts) ASSERT_TRUE(part.squares.finite);
    }
    StripeModel::Done done = stripe_.Run(work);
    if (done.model) kept_.emplace(pass.round(), pass.kind() == proto::RegionPass::COPY);
    *reports_.emplace_back().mutable_passed() = std::move(done.report);
  }

  ConnectionId last_connection_ = 0;
  StripeModel stripe_{config_, 0};
  std::vector<proto::RegionReport> reports_;
  std::map<std::uint64_t, std::vector<StagedPart>> staged_;
  std::set<std::pair<std::uint64_t, bool>> kept_;  // By round, and whether it is whole.
};

// Three sites that mostly follow the protocol, so that their lapses come in every state.
class UnrulySites {
 public:
  UnrulySites(DrivenRegion& hub, std::uint64_t seed)
      : hub_(hub), dice_(seed), lapses_(dice_.OneOf({0.003, 0.03, 0.15})) {
    set_.set_key(1);
    set_.set_size(1000);
    set_.set_block(1);
    set_.set_passes(2);
    auto positions = std::make_shared<data::Positions>();
    EXPECT_TRUE(positions->Declare(set_));
    proto::DataLease lease;
    *lease.mutable_places() = data::Encode(data::Ranges(data::Span{0, 1500}));
    positions->Lease(lease);
    run_.positions = std::move(positions);
    hub_.region.SetRun(run_, hub_.now);
  }

  void Turn() {
    if (dice_.Chance(0.1)) Launch();
    std::vector<ConnectionId> connections;
    for (const auto& [connection, rank] : hub_.ranks) connections.push_back(connection);
    dice_.Shuffle(connections);
    for (const ConnectionId connection : connections) Act(connection, hub_.ranks.at(connection));
    if (dice_.Chance(hub_.versions == 0 ? 0.01 : 0.05)) hub_.MakeVersion();
    if (dice_.Chance(0.02)) ChangeRun();
    hub_.Tick(dice_.Chance(0.01) ? 6s : 50ms);
  }

 private:
  bool Lapse() { return dice_.Chance(lapses_); }
  std::uint64_t Count(std::uint64_t usual) {
    return Lapse() ? dice_.OneOf<std::uint64_t>({0, 1, 2, 500, 1U << 24U, 1UL << 56U, UINT64_MAX})
                   : usual;
  }
  std::uint32_t Small(std::uint32_t usual) { return static_cast<std::uint32_t>(Count(usual)); }
  float Figure(float usual) {
    return Lapse() ? dice_.OneOf({0.0F, -1.0F, 1e-38F, 1.0F, 1e6F, 3e38F, INFINITY, NAN}) : usual;
  }
  data::Coded Places() {
    data::Coded places;
    for (std::uint32_t left = dice_.Below(5); left > 0; --left)
      places.Add(static_cast<std::int64_t>(Count(dice_.Below(400))));
    return places;
  }

  void Launch() {
    const std::string name = dice_.OneOf({"a", "b", "c"});
    const std::uint32_t ranks = dice_.OneOf({1, 2, 4});
    const bool has_run = dice_.Chance(0.5);
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      proto::Hello hello = hub_.HelloOf(name, rank, ranks, Lapse() ? *LayoutOf(64) : *hub_.layout);
      hello.set_rank(Small(rank));
      hello.set_ranks(Small(ranks));
      hello.set_session(Count(hello.session()));
      hello.set_launch(Count(1));
      hello.set_incarnation(Count(0));
      hello.set_last_receipt(Count(0));
      hello.mutable_holds(0)->set_count(Count(hello.holds(0).count()));
      *hello.add_awaits() = ToProto(DeltaId{Small(0), Count(1), Count(1)});
      (*hello.mutable_unanswered()->mutable_first_updates())[Count(1)] = Count(1);
      proto::ModelLabel label;
      *label.mutable_version() = ToProto(VersionOf(Count(hub_.versions / 2)));
      label.mutable_progress()->set_restored_at(Count(0));
      label.set_hub_nonce(Count(2));
      label.set_round(Count(dice_.Below(20)));
      if (has_run) *hello.mutable_held() = label;
      label.set_hub_nonce(1);
      if (Lapse()) *hello.mutable_portions_of() = label;
      hello.set_held_portions(Small(0));
      hub_.Greet(hello);
    }
  }

  void Act(ConnectionId connection, DrivenRegion::Rank& rank) {
    const bool is_done = rank.dismissed || (rank.called_last && !rank.called);
    if (dice_.Chance(is_done ? 0.2 : 0.002)) return hub_.HangUp(connection);
    if (dice_.Chance(0.5)) return;
    hub_.region.OnHeard(connection, hub_.now);
    if (rank.expected) return hub_.UploadFrom(rank, Figure(1e-3F));
    proto::FromSite message;
    if (std::exchange(rank.called, false) || dice_.Chance(lapses_ / 50)) {
      *message.mutable_offer() = Offer(/*passes=*/rank.called_last && dice_.Chance(0.5));
    } else if (dice_.Chance(0.04)) {
      message.mutable_leaving();
    } else if (dice_.Chance(lapses_ / 50)) {
      message.mutable_gift();
    } else {
      *message.mutable_heartbeat() = Heartbeat();
    }
    hub_.region.OnMessage(connection, message, hub_.now);
  }

  proto::Offer Offer(bool passes) {
    proto::Offer offer;
    offer.set_update(passes ? 0 : Count(++counter_));
    offer.set_steps(Count(2));
    offer.set_tokens(Count(100));
    offer.set_base_version(Count(std::max<std::uint64_t>(hub_.versions, 1) - 1));
    offer.set_last_reset(Count(hub_.versions));
    offer.set_unit(Small(1));
    offer.set_step_seconds(Figure(0.05F));
    offer.set_noise(Figure(0));
    offer.set_loss(Figure(2));
    offer.mutable_allowance()->set_steps(Figure(1e6));
    offer.mutable_allowance()->set_edits(Figure(0));
    offer.set_step_size(offer.loss());
    for (std::uint64_t left = Count(2) % 8; left > 0; --left) offer.add_decay(Figure(0));
    proto::Trained& trained = *offer.add_trained();
    trained.set_key(Count(1));
    *trained.mutable_places() = Places();
    *trained.mutable_doubted() = Places();
    return offer;
  }

  proto::Heartbeat Heartbeat() {
    proto::Heartbeat heartbeat;
    heartbeat.set_step_seconds(dice_.Chance(0.1) ? Figure(0.05F) : 0.05);
    for (std::uint32_t left = dice_.Below(3); left > 0; --left) {
      proto::DataClaim::Set& claim = *heartbeat.mutable_claim()->add_sets();
      heartbeat.mutable_claim()->set_allotments(Count(dice_.Below(9)));
      *claim.mutable_set() = set_;
      claim.mutable_set()->set_key(Count(set_.key()));
      claim.mutable_set()->set_size(Count(set_.size()));
      claim.mutable_set()->set_passes(Count(set_.passes()));
      claim.set_step_samples(Figure(8));
      claim.set_batch(Count(8));
      claim.set_asks(++counter_);
      for (auto* places : {claim.mutable_unused(), claim.mutable_used(), claim.mutable_barred(),
                           claim.mutable_failed()})
        *places = Places();
    }
    return heartbeat;
  }

  void ChangeRun() {
    run_.has_leader = dice_.Chance(0.8);
    run_.newest = hub_.versions;
    run_.intake =
        dice_.Chance(0.7) ? Intake::kAll : dice_.OneOf({Intake::kLeavingSites, Intake::kNone});
    hub_.region.SetRun(run_, hub_.now);
    if (hub_.versions == 0) hub_.region.WantFirstWeights();
    for (const Version& version : hub_.region.view(hub_.now).unvouched)
      hub_.region.Vouch(version, dice_.Chance(0.7));
    std::ignore = hub_.region.status();
  }

  DrivenRegion& hub_;
  sim::Random dice_;
  double lapses_;
  proto::DataSet set_;
  RunView run_;
  std::uint64_t counter_ = 0;
};

TEST(UnrulySites, NothingThatTheySendEndsTheirHub) {
  int deltas_with_work = 0;
  constexpr std::uint64_t kSeeds = 150;
  for (std::uint64_t seed = 0; seed < kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DrivenRegion hub;
    UnrulySites sites(hub, seed);
    for (int turn = 0; turn < 600; ++turn) ASSERT_NO_THROW(sites.Turn());
    deltas_with_work += hub.deltas_with_work;
  }
  EXPECT_GT(deltas_with_work, 3 * kSeeds);
}

TEST(UnrulySites, OneWhoseUpdatesAreAllRefusedCountsAsTrainingOnlyForAWhile) {
  DrivenRegion hub;
  hub.MakeVersion();
  hub.Greet(hub.HelloOf("site", 0, 1, *hub.layout));
  proto::FromSite message;
  proto::Offer& offer = *message.mutable_offer();
  offer.set_tokens(10);
  offer.set_steps(1);
  offer.set_step_seconds(0.1);
  const auto rests_after = [&](Duration time, float value) {
    DrivenRegion::Rank& rank = hub.ranks.at(1);
    for (const Instant end = hub.now + time; hub.now < end; hub.Tick(50ms)) {
      hub.region.OnHeard(1, hub.now);
      if (rank.expected) hub.UploadFrom(rank, value);
      if (!std::exchange(rank.called, false)) continue;
      offer.set_last_reset(offer.update());
      offer.set_update(offer.update() + 1);
      hub.region.OnMessage(1, message, hub.now);
    }
    return hub.region.view(hub.now).at_rest;
  };
  EXPECT_FALSE(rests_after(20s, 1e-3F));
  EXPECT_FALSE(rests_after(5s, NAN));
  EXPECT_TRUE(rests_after(10s, NAN));
  EXPECT_FALSE(rests_after(1s, 1e-3F));
}

TEST(UnrulySites, OnlyRanksThatStayHearThatTheyLeftWithUnequalSteps) {
  DrivenRegion hub;
  hub.MakeVersion();
  for (std::uint32_t rank = 0; rank < 4; ++rank)
    hub.Greet(hub.HelloOf("site", rank, 4, *hub.layout));
  proto::FromSite message;
  message.mutable_leaving();
  for (int turn = 0; !hub.ranks.at(1).called_last; ++turn) {
    ASSERT_LT(turn, 5);
    for (const auto& [connection, rank] : hub.ranks)
      hub.region.OnMessage(connection, message, hub.now);
    for (int tick = 0; tick < 20; ++tick) hub.Tick(10ms);
    message.mutable_offer();  // It passes.
  }
  for (const ConnectionId connection : {1, 2, 3})
    hub.region.OnMessage(connection, message, hub.now);
  hub.HangUp(1);
  message.mutable_offer()->set_update(1);
  message.mutable_offer()->set_tokens(10);
  message.mutable_offer()->set_steps(1);
  ASSERT_NO_THROW(hub.region.OnMessage(4, message, hub.now));
  EXPECT_EQ(hub.ranks.at(2).refusals_of_peers, 1);
}

}  // namespace
}  // namespace headwater::regional
