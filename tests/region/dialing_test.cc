// A site whose way to its hub is in trouble.
#include "client/scripted_hub.h"
#include "net/relay.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

// Cuts a running site off, tampers with the answer to its next dial, and expects it to come back.
void ExpectItOutlives(const Relay::Tamper& tamper) {
  TestHub hub;
  hub.Begin(0);
  Relay relay(hub.address());
  TestSite site(hub, "site");
  site.options.hub.address = relay.address();
  ASSERT_TRUE(site.Join().ok());
  std::atomic<bool> tampered = false;
  relay.Cut([&](std::string& bytes) {
    tamper(bytes);
    tampered = true;
  });
  ASSERT_TRUE(Eventually([&] { return tampered.load(); }));
  site.Step(1, 10, {});
  std::vector<float> delta;
  LeaveAndApply(hub, {&site}, delta);
}

TEST(Dialing, ARunningSiteOutlivesAnHttpsServersAnswer) {
  // The alert no_application_protocol, as in RFC 7301.
  ExpectItOutlives([](std::string& bytes) { bytes = {21, 3, 3, 0, 2, 2, 120}; });
}

TEST(Dialing, ARunningSiteOutlivesADamagedHandshake) {
  ExpectItOutlives([](std::string& bytes) { bytes.at(600) ^= 1; });  // In the hub's certificate.
}

// The lossless chunks of 1 MiB take over 2.5 s each way.
TEST(Dialing, ALinkIsNotSilentWhileOneFrameTakesLongerThanT) {
  TestHub hub(32, 2s);
  hub.Begin(0);
  const Relay relay(hub.address(), 10ms);
  TestSite site(hub, "site");
  site.options.hub.address = relay.address();
  ASSERT_TRUE(site.Join().ok());
  site.Step(1, 10, {});
  std::vector<float> delta;
  LeaveAndApply(hub, {&site}, delta);
}

TEST(Dialing, AHubsPauseDoesNotUseUpASitesPatienceWithItsNamesake) {
  const TestAuthority authority;
  ScriptedHub hub(authority.Issue(Role::kHub, "north"));
  const std::string credential = testing::TempDir() + "namesake-" + std::to_string(RandomNonce());
  std::ofstream(credential) << *IssueCredential(authority.pem(),
                                                {"run", Role::kSite, "north", "site"});
  float weight = 0;
  const SiteOptions options{.hub = {hub.address(), credential},
                            .tensors = {{{.name = "w", .shape = {1}}, &weight, 0, 1}}};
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
  frame.mutable_refusal()->set_name_in_use(false);
  frame.mutable_refusal()->set_reason("it came a third time");
  hub.Accept();
  hub.Write(frame);
  EXPECT_THAT(joining.get().error().message, testing::HasSubstr("a third time"));
  std::filesystem::remove(credential);
}

}  // namespace
}  // namespace headwater::regional
