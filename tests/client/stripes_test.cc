// A real site against scripted stripes, in the orders that a real hub shows only by chance.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/digest.h"
#include "client/scripted_hub.h"
#include "headwater/site.h"
#include "net/credentials.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint32_t kStripes = 5;

// The rank holds 100 values on each side of where stripe 2 begins, which is inside a run. So the
// head has none of its values, and it never dials stripes 3 and 4. The parameter is the model's
// size.
class Stripes : public testing::TestWithParam<std::uint64_t> {
 protected:
  Stripes() {
    std::ofstream(credential_) << *IssueCredential(authority_.pem(),
                                                   {"run", Role::kSite, "north", "site"});
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      hubs_.emplace_back(authority_.Issue(Role::kHub, "north"));
    }
  }
  ~Stripes() override {
    interrupted_ = true;
    std::filesystem::remove(credential_);
  }

  void StartJoin(const std::string& address) {
    SiteOptions options{.hub = {address, credential_},
                        .name = "site",
                        .tensors = {{layout_.tensors()[0], x_.data(), held_.first, held_.count}},
                        .ranks = 2};
    options.events.interrupted = [this] { return interrupted_.load(); };
    options.events.on_model = [this](auto&, auto, auto, const std::vector<std::string>& members) {
      EXPECT_THAT(members, ElementsAre("site"));
      ++models_;
    };
    joining_ = std::async(std::launch::async, Site::Join, options);
  }

  void Welcome(ScriptedHub& head, std::uint32_t stripes = kStripes) {
    proto::ToSite frame;
    proto::Welcome& welcome = *frame.mutable_welcome();
    welcome.set_hub_nonce(5);
    welcome.set_bits(32);
    welcome.set_model_bits(32);
    welcome.set_heartbeat_s(silence_s_ / 10);
    welcome.set_silence_s(silence_s_);
    welcome.set_ticket(77);
    for (StripeId stripe = 0; stripe < stripes; ++stripe) {
      welcome.add_stripe_addresses(stripe == 1 && !detour_.empty() ? detour_
                                                                   : hubs_[stripe].address());
      welcome.add_site_addresses(hubs_[stripe].address());
    }
    head.Write(frame);
  }

  void Admit() {
    EXPECT_EQ(hubs_[0].Accept().hello().holds(0).first(), held_.first);
    Welcome(hubs_[0]);
    for (const StripeId stripe : {1U, 2U}) {
      const proto::Attach attach = hubs_[stripe].Accept().attach();
      EXPECT_EQ(attach.stripe(), stripe);
      EXPECT_EQ(attach.ticket(), 77);
    }
  }

  // Round 1 is whole, and the later ones are differences.
  void WritePart(StripeId stripe, std::uint64_t round, float value) {
    proto::Model model;
    model.set_kind(round == 1 ? proto::Model::WHOLE : proto::Model::DIFFERENCE);
    model.mutable_label()->set_hub_nonce(5);
    model.mutable_label()->set_round(round);
    model.set_base_round(round - 1);
    model.set_same_members(round > 1);
    if (round == 1) model.add_members("site");
    const Share own = Share{held_}.Within(layout_.StripeValues(stripe, kStripes));
    std::vector<Range> runs;
    for (const HeldRun& run : HeldRunsOf(own, layout_.parameter_values()))
      runs.push_back(run.range);
    hubs_[stripe].WritePart(model, runs, value);
  }

  void Join() {
    StartJoin(hubs_[0].address());
    Admit();
    for (const StripeId stripe : {0U, 1U, 2U}) WritePart(stripe, 1, static_cast<float>(stripe));
    site_ = *joining_.get();
  }

  template <typename Done>
  void StepUntil(Done done) {
    for (const Instant deadline = Clock::now() + 60s; !done(); std::this_thread::sleep_for(1ms)) {
      ASSERT_LT(Clock::now(), deadline);
      ASSERT_TRUE(site_->Step(0).ok());
    }
  }

  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {GetParam()}}});
  const std::uint64_t boundary_ = layout_.StripeValues(2, kStripes).first;
  const Range held_{boundary_ - 100, 200};
  std::vector<float> x_ = std::vector<float>(held_.count);
  const std::string credential_ = testing::TempDir() + "site-" + std::to_string(RandomNonce());
  TestAuthority authority_;
  std::deque<ScriptedHub> hubs_;
  std::string detour_;  // In place of stripe 1's address.
  double silence_s_ = 600;
  std::atomic<bool> interrupted_ = false;
  std::atomic<int> models_ = 0;
  std::future<Result<std::unique_ptr<Site>>> joining_;
  std::unique_ptr<Site> site_;
};

// At 70 billion values, the boundary is past 2^34.
INSTANTIATE_TEST_SUITE_P(Sizes, Stripes, testing::Values(1'000'000, 70'000'000'000));

TEST_P(Stripes, PartsMayRunAheadOfTheHeadAndOfEachOther) {
  ASSERT_NE(boundary_ % kRunValues, 0);
  Join();
  EXPECT_EQ(x_[99], 1);
  EXPECT_EQ(x_[100], 2);
  WritePart(2, 2, 20);
  WritePart(2, 3, 200);
  WritePart(0, 2, 0);
  WritePart(0, 3, 0);
  WritePart(1, 2, 10);
  StepUntil([&] { return x_[0] != 1; });
  EXPECT_EQ(models_, 2);
  EXPECT_EQ(x_.front(), 11);
  EXPECT_EQ(x_.back(), 22);
  WritePart(1, 3, 100);
  StepUntil([&] { return x_.front() == 111; });
  EXPECT_EQ(x_.back(), 222);
}

TEST_P(Stripes, ADialToAStripeThatFailsIsMadeAgainWithoutANewHello) {
  asio::io_context io;
  asio::ip::tcp::acceptor rude(io, {asio::ip::address_v4::loopback(), 0});
  detour_ = "127.0.0.1:" + std::to_string(rude.local_endpoint().port());
  StartJoin(hubs_[0].address());
  hubs_[0].Accept();
  Welcome(hubs_[0]);
  for (int dial = 0; dial < 2; ++dial) {
    rude.async_accept([](std::error_code /*error*/, asio::ip::tcp::socket /*hangs_up*/) {});
    io.restart();
    ASSERT_EQ(io.run_one_for(30s), 1);
  }
}

TEST_P(Stripes, EachStripeGetsItsPartOfAnUpdateWhileTheOthersAreNotReading) {
  Join();
  proto::ToSite frame;
  frame.mutable_call();
  hubs_[0].Write(frame);
  StepUntil([&] { return site_->Plan().seal; });
  site_->BeforeUpdate();
  x_[99] += 3;
  x_[100] += 4;
  ASSERT_TRUE(site_->ReportDecay({}).ok() && site_->Step(1).ok());
  Bytes body;
  frame.mutable_credit()->set_update(hubs_[0].Read(body).offer().update());
  hubs_[0].Write(frame);
  std::vector<float> expected(kBlockValues);
  expected.front() = 4;
  EXPECT_EQ(hubs_[2].ReadPart({{boundary_, kBlockValues}}), expected);
  expected.front() = 0;
  expected.back() = 3;
  EXPECT_EQ(hubs_[1].ReadPart({{boundary_ - kBlockValues, kBlockValues}}), expected);
  EXPECT_TRUE(hubs_[0].Read(body).chunk().last());
}

TEST_P(Stripes, LosingOneStripeEndsAllConnectionsAndTakesNoPartOfTheModel) {
  Join();
  WritePart(0, 2, 0);
  WritePart(1, 2, 10);
  hubs_[2].HangUp();
  Bytes body;
  EXPECT_EQ(hubs_[1].Read(body).kind_case(), proto::FromSite::KIND_NOT_SET);
  EXPECT_EQ(hubs_[0].Accept().hello().held().round(), 1);
  ASSERT_TRUE(site_->Step(0).ok());
  EXPECT_EQ(x_.front(), 1);
  EXPECT_EQ(models_, 1);
}

TEST_P(Stripes, APartThatStallsEndsAllConnectionsThoughTheHeadIsHeard) {
  silence_s_ = 1;
  StartJoin(hubs_[0].address());
  ASSERT_TRUE(hubs_[0].Accept().has_hello());
  Welcome(hubs_[0]);
  WritePart(0, 1, 0);
  auto hung_up = std::async(std::launch::async, [this] {
    Bytes body;
    hubs_[1].Accept();
    hubs_[2].Accept();
    return hubs_[2].Read(body).kind_case() == proto::FromSite::KIND_NOT_SET;
  });
  for (const Instant deadline = Clock::now() + 60s;
       hung_up.wait_for(50ms) != std::future_status::ready;) {
    ASSERT_LT(Clock::now(), deadline);
    hubs_[0].WriteHeartbeat();
  }
  EXPECT_TRUE(hung_up.get());
}

TEST_P(Stripes, APartOfAnotherRoundIsNeverMixedIn) {
  Join();
  WritePart(1, 2, 10);
  WritePart(2, 3, 200);
  WritePart(0, 2, 0);
  EXPECT_EQ(hubs_[0].Accept().hello().held().round(), 1);
}

TEST_P(Stripes, FollowsARedirectPastASilentAddress) {
  StartJoin(hubs_[1].address() + "," + hubs_[3].address());
  ASSERT_TRUE(hubs_[3].Accept().has_hello());
  proto::ToSite frame;
  frame.mutable_redirect()->set_head_address(hubs_[0].address());
  hubs_[3].Write(frame);
  EXPECT_TRUE(hubs_[0].Accept().has_hello());
}

TEST_P(Stripes, FindsAHeadThatMovedToAnAddressThatItWasOnlyTold) {
  Join();
  hubs_[0].HangUp();
  EXPECT_EQ(hubs_[3].Accept().hello().held().round(), 1);
}

TEST_P(Stripes, RefusesAHubWhoseStripesChanged) {
  Join();
  hubs_[0].HangUp();
  ASSERT_TRUE(hubs_[0].Accept().has_hello());
  Welcome(hubs_[0], 3);
  Status status;
  for (const Instant deadline = Clock::now() + 60s; status.ok() && Clock::now() < deadline;) {
    status = site_->Step(0);
  }
  EXPECT_THAT(status.error().message, HasSubstr("had 5 stripes and now has 3"));
}

}  // namespace
}  // namespace headwater
