// The hub against a peer that is scripted frame by frame, and so can break the protocol's rules.
#include "base/parallel.h"
#include "region/scripted_site.h"

namespace headwater::regional {
namespace {

TEST(Wire, AReaderIsHandedOn) {
  TestHub hub;
  ScriptedSite reader(hub);
  proto::FromSite message;
  message.mutable_hello()->set_reader(true);
  reader.Send(message);
  EXPECT_TRUE(Eventually([&] { return hub.readers == 1; }));
}

TEST(Wire, ASiteLearnsThatTheRunHasBegunBeforeItsRegionAdoptsThatVersion) {
  TestHub hub;
  hub.Begin(0);
  ScriptedSite first(hub);
  EXPECT_FALSE(first.Greet("first", 1).run_has_begun());
  hub->SetRun({.has_leader = true, .newest = 1});
  ScriptedSite second(hub);
  EXPECT_TRUE(second.Greet("second", 2).run_has_begun());
}

TEST(Wire, AResentUpdateCountsOnceAndAHalfSentOneNotAtAll) {
  TestHub hub;
  hub.Begin(0);
  ScriptedSite first(hub);
  EXPECT_FALSE(first.Greet("site", 1).remembers());
  EXPECT_FALSE(first.Offer(1).skip());
  first.SendRun({0, kRunValues}, false);

  ScriptedSite second(hub);
  proto::Welcome welcome = second.Greet("site", 1);
  EXPECT_TRUE(welcome.remembers());
  EXPECT_EQ(welcome.last_taken(), 0);
  EXPECT_FALSE(second.Offer(1).skip());
  second.SendAll(1);
  ASSERT_TRUE(Eventually([&] { return hub->view().open_base.has_value(); }));

  ScriptedSite third(hub);
  EXPECT_EQ(third.Greet("site", 1).last_taken(), 1);
  EXPECT_EQ(third.Await(proto::ToSite::kReceipt).value().receipt().last_update(), 1);
  EXPECT_TRUE(third.Offer(1).skip());
  EXPECT_TRUE(third.Await(proto::ToSite::kCall));
  std::vector<float> delta;
  EXPECT_EQ(hub.Seal(delta).tokens, 10);
  EXPECT_THAT(delta, testing::Each(1));
}

TEST(Wire, ASiteWhoseOfferIsNonsenseIsRefusedForGood) {
  TestHub hub;
  hub.Begin(0);
  ScriptedSite site(hub);
  site.Greet("site", 1);
  ASSERT_TRUE(site.Await(proto::ToSite::kCall));
  proto::FromSite message;
  message.mutable_offer()->set_update(1);
  message.mutable_offer()->set_steps(1);
  message.mutable_offer()->mutable_decay()->Resize(static_cast<int>(hub.layout->tensors().size()),
                                                   2);
  site.Send(message);
  const proto::Refusal refusal = site.Await(proto::ToSite::kRefusal).value().refusal();
  EXPECT_THAT(refusal.reason(), testing::HasSubstr("weight decay"));
  EXPECT_FALSE(refusal.name_in_use());
}

TEST(Wire, AnotherSiteGivesTheFirstWeightsIfTheDonorDiesOrFallsSilentHalfway) {
  for (const bool dies : {true, false}) {
    TestHub hub(32, dies ? 1h : 3s);
    EXPECT_FALSE(hub.TakeFirstWeights());
    auto donor = std::make_unique<ScriptedSite>(hub);
    donor->Greet("donor", 1);
    ASSERT_TRUE(donor->Await(proto::ToSite::kAsk).value().ask().first_weights());
    proto::FromSite gift;
    gift.mutable_gift();
    donor->Send(gift);
    donor->SendRun({0, kRunValues}, false);

    TestSite other(hub, "other", 2);
    other.StartJoin();
    ASSERT_TRUE(Eventually([&] { return hub.StatusOf("other").state == "joining"; }));
    if (dies) {
      EXPECT_EQ(hub.StatusOf("donor").state, "joining");
      donor.reset();
    }
    std::optional<FirstWeights> first;
    ASSERT_TRUE(Eventually([&] { return (first = hub.TakeFirstWeights()).has_value(); }));
    EXPECT_THAT(first->layout->tensor(0).Of(*first->weights), testing::Each(2));
    EXPECT_EQ(hub.StatusOf("donor").state, "removed");
  }
}

TEST(Wire, ASilentSiteIsRemoved) {
  TestHub hub(32, 1s);
  hub.Begin(0);
  ScriptedSite site(hub);
  site.Greet("site", 1);
  EXPECT_TRUE(site.IsClosed());
  EXPECT_EQ(hub.StatusOf("site").reason, "it fell silent");
}

TEST(Wire, ASiteThatFallsSilentInsideAChunkIsRemovedForThat) {
  TestHub hub(32, 4s);
  hub.Begin(0);
  ScriptedSite site(hub);
  site.Greet("site", 1);
  ASSERT_FALSE(site.Offer(1).skip());
  site.BreakOffInsideAChunk();
  EXPECT_TRUE(site.IsClosed());
  EXPECT_EQ(hub.StatusOf("site").reason, "it fell silent");
}

TEST(Wire, AHubThatHasNoThreadFreeToReadRemovesOnlyTheSiteThatSendsNothing) {
  TestHub hub(32, 4s);
  hub.Begin(0);
  std::deque<ScriptedSite> readers;
  while (readers.size() < std::min<std::size_t>(2, Cores())) readers.emplace_back(hub);
  ScriptedSite alive(hub);
  ScriptedSite dead(hub);
  alive.Greet("alive", 1);
  dead.Greet("dead", 2);

  hub.readers_block = true;
  proto::FromSite message;
  message.mutable_hello()->set_reader(true);
  for (ScriptedSite& reader : readers) reader.Send(message);
  EXPECT_TRUE(Eventually([&] { return std::cmp_equal(hub.readers.load(), readers.size()); }));
  message.mutable_heartbeat();
  alive.Send(message);
  EXPECT_TRUE(Eventually([&] { return hub.StatusOf("dead").reason == "it fell silent"; }));
  EXPECT_NE(hub.StatusOf("alive").state, "removed");
  hub.readers_block = false;
  hub.readers_block.notify_all();
}

TEST(Wire, ABrokenRuleClosesThatConnectionOnly) {
  const std::vector<std::function<void(ScriptedSite&)>> mistakes = {
      [](auto& site) { site.Send({}); },
      [](auto& site) {
        site.SendRun({0, 128}, false);
      },
      [](auto& site) {
        site.Offer(1), site.SendRun({128, 128}, false);
      },
      [](auto& site) {
        site.Offer(1), site.SendRun({0, kRunValues + 128}, false);
      },
      [](auto& site) {
        site.Offer(1), site.SendRun({0, 128}, true);
      },
      [](auto& site) {
        site.Offer(1), site.SendRun({0, 128}, false, 1);
      },
      [](auto& site) {
        proto::FromSite message;
        message.mutable_heartbeat()->set_step_seconds(std::nan(""));
        site.Send(message);
      },
      [](auto& site) {
        site.Offer(1);
        proto::FromSite message;
        message.mutable_offer()->set_update(2);
        site.Send(message);
      }};
  TestHub hub(32, 1h);
  hub.Begin(0);
  TestSite bystander(hub, "bystander");
  ASSERT_TRUE(bystander.Join().ok());
  std::uint64_t session = 0;
  for (const auto& mistake : mistakes) {
    ScriptedSite site(hub);
    site.Greet("careless", ++session);
    mistake(site);
    EXPECT_TRUE(site.IsClosed());
    ASSERT_TRUE(Eventually([&] { return hub.StatusOf("careless").state == "removed"; }));
  }
  ScriptedSite rude(hub);
  rude.SendRun({0, 128}, false);
  EXPECT_TRUE(rude.IsClosed());

  EXPECT_FALSE(hub->view().open_base);
  EXPECT_EQ(hub.StatusOf("bystander").state, "training");
  EXPECT_TRUE(Eventually([&] { return bystander.Step(), hub->view().open_base.has_value(); }));
}

TEST(Wire, SlowUploadsBringThinModelsWhichARealSiteFollows) {
  TestHub hub({.run = "run", .regions = {{.name = "oslo"}}, .silence = 2min, .lan_bits = 32});
  hub.Begin(1);
  TestSite real(hub, "real");
  ASSERT_TRUE(real.Join().ok());
  ScriptedSite slow(hub);
  slow.Greet("slow", 1);
  slow.AwaitVector();
  std::uint64_t update = 0;
  int thin_models = 0;
  ASSERT_TRUE(Eventually([&] {
    slow.Offer(++update);
    std::this_thread::sleep_for(300ms);  // Its link.
    slow.SendAll(1);
    real.Step(0, /*tokens=*/0);
    const proto::Model model = slow.Await(proto::ToSite::kModel).value().model();
    EXPECT_TRUE(!model.thin() || model.same_members()) << "the real site hung up";
    return model.thin() && ++thin_models == 3;
  }));
}

// The site's first update is in, and the hub folds nothing until it is released.
void DeliverUnfolded(TestHub& hub, ScriptedSite& site, float value) {
  hub.Begin(1);
  site.Greet("site", 1);
  site.Offer(1);
  hub->Hold();
  site.SendAll(value);
}

TEST(Wire, AnUpdateOnTopOfARefusedOneIsRefusedUntilItsSiteIsReset) {
  TestHub hub;
  ScriptedSite site(hub);
  DeliverUnfolded(hub, site, 1e30F);
  site.Offer(2);
  site.SendAll(1);
  hub->Release();
  const auto receipt = [&] { return site.Await(proto::ToSite::kReceipt).value().receipt(); };
  EXPECT_THAT(receipt().refusal(), testing::HasSubstr("huge"));
  EXPECT_THAT(receipt().refusal(), testing::HasSubstr("on top of"));
  site.Offer(3, /*last_reset=*/2);
  site.SendAll(1);
  EXPECT_TRUE(receipt().has_delta());
}

TEST(Wire, AFaultyOffersRefusalComesAfterTheReceiptOfTheUpdateBefore) {
  TestHub hub;
  ScriptedSite site(hub);
  DeliverUnfolded(hub, site, 1);
  ASSERT_TRUE(site.Await(proto::ToSite::kCall));
  proto::FromSite message;
  message.mutable_offer()->set_update(2);
  message.mutable_offer()->set_steps(kMostSteps + 1);
  site.Send(message);
  ASSERT_TRUE(site.Await(proto::ToSite::kHeartbeat));
  hub->Release();
  for (const std::uint64_t update : {1, 2}) {
    const proto::Receipt receipt = site.Await(proto::ToSite::kReceipt).value().receipt();
    EXPECT_EQ(receipt.last_update(), update);
    EXPECT_EQ(receipt.has_delta(), update == 1);
  }
}

}  // namespace
}  // namespace headwater::regional
