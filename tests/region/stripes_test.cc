// What only a hub of several stripes has: data connections, and updates that come in parts.
#include "proto/region_link.pb.h"
#include "region/scripted_site.h"

namespace headwater::regional {
namespace {

using testing::Each;
using testing::HasSubstr;

// A site of one rank at a hub of two stripes.
struct TwoConnections {
  TwoConnections(TestHub& hub, const std::string& name, std::uint64_t session)
      : control(hub), data(std::make_unique<ScriptedSite>(hub, 1, name)) {
    data->Attach(control.Greet(name, session));
  }
  void TakeModel() {
    for (bool complete = false; !complete;) {
      const proto::Model header = control.Await(proto::ToSite::kModel).value().model();
      control.AwaitVector();
      data->AwaitVector();
      complete = Portions(header.held_portions()).count() + 1 >= header.portions();
    }
  }

  ScriptedSite control;
  std::unique_ptr<ScriptedSite> data;
};

[[nodiscard]] bool Becomes(TestHub& hub, const std::string& site, const std::string& state) {
  return Eventually([&] { return hub.StatusOf(site).state == state; });
}

// On a full link, TCP can starve one of a rank's connections while the others flow.
TEST(Stripes, ASiteIsNotSilentWhileAnyStripeGetsItsUpdate) {
  TestHub hub(32, 4s, 2);
  hub.Begin(0);
  TwoConnections site(hub, "site", 1);
  site.TakeModel();
  ASSERT_FALSE(site.control.Offer(1).skip());
  ScriptedSite later(hub);
  later.Greet("later", 2);
  const auto is_silent = [&](const std::string& name) {
    return hub.StatusOf(name).reason == "it fell silent";
  };
  const std::vector<Range> runs = RunsOf(*hub.layout, {hub.layout->StripeValues(1, 2)});
  for (auto run = runs.begin(); run != runs.end() && !is_silent("later"); ++run) {
    site.data->SendRun(*run, false);
    std::this_thread::sleep_for(800ms);
  }
  EXPECT_TRUE(is_silent("later"));
  EXPECT_FALSE(is_silent("site"));
  EXPECT_TRUE(Eventually([&] { return is_silent("site"); }));
}

TEST(Stripes, AStripeThatIsLateToLookStillTellsOfTheBytesThatCame) {
  TestHub hub(32, 4s, 2);
  hub.Begin(0);
  TwoConnections site(hub, "site", 1);
  site.TakeModel();
  ASSERT_FALSE(site.control.Offer(1).skip());
  ScriptedSite later(hub);
  later.Greet("later", 2);
  proto::FromSite hello;
  hello.mutable_hello()->set_reader(true);
  const std::vector<Range> runs = RunsOf(*hub.layout, {hub.layout->StripeValues(1, 2)});
  for (auto run = runs.begin(); run != runs.end() && hub.StatusOf("later").state != "removed";
       ++run) {
    // The stripe's only thread is held up for longer than its tick, as on crowded cores.
    ScriptedSite reader(hub, 1);
    const int readers = hub.readers;
    hub.readers_block = true;
    reader.Send(hello);
    EXPECT_TRUE(Eventually([&] { return hub.readers > readers; }));
    site.data->SendRun(*run, false);
    std::this_thread::sleep_for(600ms);
    hub.readers_block = false;
    hub.readers_block.notify_all();
  }
  EXPECT_EQ(hub.StatusOf("later").reason, "it fell silent");
  EXPECT_NE(hub.StatusOf("site").state, "removed");
}

TEST(Stripes, AnUpdateWhoseRankDiesBetweenStripesReachesNone) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  for (const bool head_first : {true, false}) {
    TwoConnections dying(hub, "site", 1);
    dying.TakeModel();
    ASSERT_FALSE(dying.control.Offer(1).skip());
    (head_first ? dying.control : *dying.data).SendAll(100);
    dying.data.reset();
    EXPECT_TRUE(dying.control.IsClosed());
    EXPECT_THAT(hub.StatusOf("site").reason, HasSubstr("at stripe 1"));
  }
  EXPECT_FALSE(hub->view().open_base);

  TwoConnections back(hub, "site", 1);
  back.TakeModel();
  ASSERT_FALSE(back.control.Offer(1).skip());
  back.control.SendAll(1);
  back.data->SendAll(1);
  ASSERT_TRUE(back.control.Await(proto::ToSite::kReceipt).value().receipt().has_delta());
  std::vector<float> delta;
  EXPECT_EQ(hub.Seal(delta).tokens, 10);
  EXPECT_THAT(delta, Each(1));
}

TEST(Stripes, PoisonInOnePartKeepsAllPartsOut) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  TwoConnections site(hub, "site", 1);
  std::uint64_t update = 0;
  for (const float value : {std::nanf(""), 1e30F, 1.0F}) {
    site.data->AwaitVector();
    const std::uint64_t last_reset = update++;
    site.control.Offer(update, last_reset);
    site.control.SendAll(1);
    site.data->SendAll(value);
    EXPECT_EQ(site.control.Await(proto::ToSite::kReceipt).value().receipt().has_delta(),
              value == 1);
  }
  std::vector<float> delta;
  hub.Seal(delta);
  EXPECT_THAT(delta, Each(1));
}

TEST(Stripes, AnAttachOrAChunkMayComeBeforeTheHeadsOrder) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  std::promise<void> stall = hub.StallLinks();
  TwoConnections site(hub, "site", 1);
  ASSERT_TRUE(Eventually([&] { return hub.StatusOf("site").reason.ends_with("other stripes"); }));
  stall.set_value();
  site.TakeModel();
  ASSERT_TRUE(Becomes(hub, "site", "training"));

  stall = hub.StallLinks();
  site.control.Offer(1);
  const Range part = hub.layout->StripeValues(1, 2);
  const std::vector<Range> runs = RunsOf(*hub.layout, {part});
  site.data->SendRun(runs.front(), false);
  site.control.SendAll(1);
  stall.set_value();
  for (const Range& run : std::span(runs).subspan(1))
    site.data->SendRun(run, run.end() == part.end());
  ASSERT_TRUE(site.control.Await(proto::ToSite::kReceipt));
  std::vector<float> delta;
  hub.Seal(delta);
  EXPECT_THAT(delta, Each(1));
}

TEST(Stripes, AStalledDataConnectionRemovesTheSite) {
  TestHub hub(32, 500ms, 2);
  hub.Begin(0);
  TwoConnections site(hub, "site", 1);
  site.TakeModel();
  site.control.Offer(1);
  site.control.SendAll(1);
  proto::FromSite heartbeat;
  heartbeat.mutable_heartbeat();
  ASSERT_TRUE(Eventually(
      [&] { return site.control.Send(heartbeat), hub.StatusOf("site").state == "removed"; }));
  EXPECT_EQ(hub.StatusOf("site").reason, "at stripe 1, its transfer stalled");
  EXPECT_FALSE(hub->view().open_base);
}

TEST(Stripes, AHoldWaitsForEveryStripeAndKeepsFoldsBack) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  TwoConnections site(hub, "site", 1);
  site.TakeModel();
  hub.Hold();
  site.control.Offer(1);
  site.control.SendAll(1);
  site.data->SendAll(1);
  // A second hello of the same session learns when the hub has taken the update.
  ASSERT_TRUE(Eventually([&] { return ScriptedSite(hub).Greet("twin", 1).last_taken() == 1; }));
  EXPECT_FALSE(hub->view().open_base);

  std::promise<void> stall = hub.StallLinks();
  hub->Release();
  ASSERT_TRUE(Eventually([&] { return hub->view().open_base.has_value(); }));
  hub->Hold();
  EXPECT_FALSE(hub->view().held);
  const int wakes = hub.wakes;
  stall.set_value();
  ASSERT_TRUE(Eventually([&] { return hub.wakes > wakes; }));
  EXPECT_TRUE(hub->view().held);
}

TEST(Stripes, ADataConnectionNeedsTheSitesCredentialAndThisHubsTicket) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  ScriptedSite control(hub);
  const proto::Welcome welcome = control.Greet("anna", 1);
  EXPECT_THAT(welcome.stripe_addresses(), testing::ElementsAre(hub.address(0), hub.address(1)));

  ScriptedSite other(hub, 1, "bert");
  other.Attach(welcome);
  EXPECT_THAT(other.Await(proto::ToSite::kRefusal).value().refusal().reason(),
              HasSubstr("for site \"bert\""));
  proto::Welcome old = welcome;
  old.set_hub_nonce(welcome.hub_nonce() + 1);
  ScriptedSite late(hub, 1, "anna");
  late.Attach(old);
  EXPECT_TRUE(late.IsClosed());
  ScriptedSite misdirected(hub, 0, "anna");
  misdirected.Attach(welcome);
  EXPECT_TRUE(misdirected.IsClosed());
  EXPECT_EQ(hub.StatusOf("anna").state, "joining");

  ScriptedSite data(hub, 1, "anna");
  data.Attach(welcome);
  EXPECT_EQ(data.Await(proto::ToSite::kModel).value().model().kind(), proto::Model::WHOLE);
}

TEST(Stripes, AnotherStripeRedirectsASiteAndServesAReader) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  ScriptedSite site(hub, 1);
  site.SendHello("site", 1);
  EXPECT_EQ(site.Await(proto::ToSite::kRedirect).value().redirect().head_address(), hub.address());

  ScriptedSite reader(hub, 1);
  proto::FromSite message;
  message.mutable_hello()->set_reader(true);
  reader.Send(message);
  EXPECT_TRUE(Eventually([&] { return hub.readers == 1; }));
}

TEST(Stripes, AModelWithFewerShardsThanStripesIsRefused) {
  TestHub hub(32, 1h, 2);
  const Status joined = TestSite(hub, "tiny", 0, 0, 1, {{.name = "w", .shape = {100}}}).Join();
  ASSERT_FALSE(joined.ok());
  EXPECT_THAT(joined.error().message, HasSubstr("too small for 2 stripes"));
}

std::uint64_t ResidentBytes() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
}

TEST(Stripes, AllMakeTheirVectorsWhileAGiftIsOnItsWay) {
  // Vectors of over 32 MB never get memory that malloc has kept.
  constexpr std::uint64_t kValues = 20 << 20;
  constexpr std::uint64_t kVectorsBytes = 3 * kValues * sizeof(float);
  TestHub hub(32, 1h, 2);
  hub.layout = std::make_shared<Layout>(*Layout::Of({{.name = "w", .shape = {kValues}}}));
  const std::uint64_t before = ResidentBytes();
  ScriptedSite control(hub);
  ScriptedSite data(hub, 1, "giver");
  control.SendHello("giver", 1, TestHub::VersionOf(3));
  data.Attach(control.Await(proto::ToSite::kWelcome).value().welcome());
  ASSERT_TRUE(control.Await(proto::ToSite::kAsk));
  EXPECT_TRUE(Eventually([&] { return ResidentBytes() > before + kVectorsBytes * 3 / 4; }));
}

TEST(Stripes, MessagesThatAreNotDueEndTheLink) {
  TestHub hub(32, 1h, 2);
  hub.Begin(0);
  proto::RegionReport passed;
  passed.mutable_passed();
  for (const proto::RegionReport& report : {proto::RegionReport(), passed}) {
    EXPECT_FALSE(hub->OnReport(1, report).ok());
  }
  std::array<proto::RegionOrder, 5> orders;
  orders[1].mutable_begin();
  orders[2].mutable_stream()->mutable_model()->set_round(99);
  orders[3].mutable_pass()->set_kind(proto::RegionPass::RESUME);
  orders[4].mutable_expect()->mutable_resumes();
  for (const proto::RegionOrder& order : orders) {
    EXPECT_FALSE(hub.worker(1).OnOrder(order).ok());
  }
}

}  // namespace
}  // namespace headwater::regional
