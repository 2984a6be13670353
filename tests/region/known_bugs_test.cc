// The open bugs between a hub and its sites. A test moves to its subject's file with its fix.
#include "client/scripted_hub.h"
#include "main/known_bug.h"
#include "region/head/region.h"
#include "region/stripe/stripe_model.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

// A Region on a fake clock. Its only site has two ranks, on the connections 1 and 2.
class LeavingRanks : public testing::Test, RegionDriver {
 protected:
  LeavingRanks() {
    stripe_.Reset(*layout_);
    region_.Hold();
    region_.OnAdopted(layout_, {}, {});
    region_.Release();
    region_.OnGranted(1);
    for (const std::uint32_t rank : {0U, 1U}) {
      region_.OnHello(rank + 1,
                      {.name = "site",
                       .rank = rank,
                       .ranks = 2,
                       .session = rank + 1,
                       .layout = layout_,
                       .holds = {{rank * kHalf, kHalf}}},
                      now_);
    }
  }

  void Say(ConnectionId connection, const proto::FromSite& message) {
    region_.OnMessage(connection, message, now_);
  }

  void Settle() {
    for (int tick = 0; tick < 20; ++tick) {
      for (const proto::RegionReport& report : std::exchange(reports_, {}))
        EXPECT_TRUE(region_.OnReport(0, report, now_).ok());
      region_.Advance(now_ += 10ms);
    }
  }

  static constexpr std::uint64_t kHalf = 1024;
  const ClusterConfig config_{.regions = {{.name = "oslo"}}};
  const std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {2 * kHalf}}}));
  Instant now_{1h};
  std::map<ConnectionId, std::vector<proto::ToSite>> sent_;
  std::vector<proto::RegionReport> reports_;
  StripeModel stripe_{config_, 0};
  Region region_{config_, 0, 1, *this};

 private:
  void Send(ConnectionId connection, proto::ToSite message) override {
    sent_[connection].push_back(std::move(message));
  }
  void Order(StripeId /*stripe*/, const proto::RegionOrder& order) override {
    for (const ConnectionId connection : order.stream().connections())
      reports_.emplace_back().mutable_sent()->add_connections(connection);
    if (order.has_pass())
      *reports_.emplace_back().mutable_passed() = stripe_.Run({.pass = order.pass()}).report;
  }
  void Disconnect(ConnectionId /*connection*/) override {}
  [[nodiscard]] bool HasUnread(ConnectionId /*connection*/) const override { return false; }
};

// A hub aborts if its Region sends to a connection that is gone.
TEST_F(LeavingRanks, KnownBugOneThatHasHungUpIsSentNoRefusal) {
  Settle();
  proto::FromSite message;
  message.mutable_leaving();
  const auto is_last_call = [](const proto::ToSite& each) { return each.call().last(); };
  for (int turn = 0; std::ranges::none_of(sent_[1], is_last_call); ++turn) {
    ASSERT_LT(turn, 5);
    Say(1, message);
    Say(2, message);
    Settle();
    message.mutable_offer();  // It passes.
  }
  Say(1, message);
  region_.OnClosed(1, "it hung up");
  sent_.clear();
  message.mutable_offer()->set_update(1);
  message.mutable_offer()->set_tokens(10);
  message.mutable_offer()->set_steps(1);
  Say(2, message);
  Settle();
  KnownBug([&] { EXPECT_EQ(sent_[1].size(), 0); });
}

TEST(Namesakes, KnownBugAHubsPauseDoesNotUseUpASitesPatience) {
  const TestAuthority authority;
  ScriptedHub hub(authority.Issue(Role::kHub, "north"));
  const std::string credential = testing::TempDir() + "namesake-" + std::to_string(RandomNonce());
  std::ofstream(credential) << *IssueCredential(authority.pem(), {"run", Role::kSite, "north"});
  float weight = 0;
  SiteOptions options{.hub = {hub.address(), credential},
                      .tensors = {{{.name = "w", .shape = {1}}, &weight, 0, 1}}};
  std::atomic<bool> cancelled = false;
  options.events.interrupted = [&] { return cancelled.load(); };
  auto joining = std::async(std::launch::async, Site::Join, options);

  constexpr Duration kSilence = 50ms;
  proto::ToSite frame;
  frame.mutable_refusal()->set_name_in_use(true);
  frame.mutable_refusal()->set_silence_s(ToSeconds(kSilence));
  for (const Duration pause : {Duration(), 40 * kSilence}) {
    hub.Accept();
    std::this_thread::sleep_for(pause);
    hub.Write(frame);
  }
  cancelled = joining.wait_for(kPatience) != std::future_status::ready;
  const ErrorCode ending = joining.get().error().code;
  std::filesystem::remove(credential);
  KnownBug([&] { EXPECT_NE(ending, ErrorCode::kRefused); });
}

}  // namespace
}  // namespace headwater::regional
