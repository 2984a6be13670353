#include "hub/machines/peer_link.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "net/await.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

proto::PeerFrame FrameWith(const std::string& text) {
  proto::PeerFrame frame;
  frame.mutable_ready()->set_first_weights(text);
  return frame;
}

class PeerLinkTest : public testing::Test {
 protected:
  PeerLinkTest()
      : listener_(*Listener::Open(io_, hub_, "127.0.0.1:0",
                                  [this](auto channel) { accepted_.set_value(channel); })),
        thread_([this] { io_.run(); }) {}
  ~PeerLinkTest() override { io_.stop(); }

  TlsContext Credential(Role role, const std::string& region, const std::string& name = "") {
    return *TlsContext::FromPem(*IssueCredential(authority_, {"run", role, region, name}));
  }

  std::string address() { return "127.0.0.1:" + std::to_string(listener_->port()); }

  std::shared_ptr<PeerLink> Dial(const TlsContext& tls, Duration silence = 60s) {
    return PeerLink::Dial(io_, tls, address(), silence);
  }
  std::shared_ptr<PeerLink> Accept() {
    return PeerLink::Accept(io_, hub_, accepted_.get_future().get(), 60s);
  }

  static Error AwaitEnd(const PeerLink& link) {
    while (!link.ended()) std::this_thread::sleep_for(1ms);
    return link.ended().value();
  }

  const std::string authority_ = *MakeAuthority("run");
  const TlsContext hub_ = Credential(Role::kHub, "north");
  asio::io_context io_{1};
  std::promise<std::shared_ptr<Channel>> accepted_;
  std::unique_ptr<Listener> listener_;
  std::jthread thread_;
};

TEST_F(PeerLinkTest, MessagesOfAnySizeComeOnceAndInOrderAlsoToALateReceiver) {
  const std::vector<std::string> sent{"first", "", std::string(2 * kMaxBodyBytes + 1, 'x'), "last"};
  const auto head = Dial(hub_);
  for (const std::string& message : sent) head->Send(FrameWith(message));
  const auto worker = Accept();
  std::vector<std::string> received;
  std::promise<void> all;
  worker->Receive([&](const proto::PeerFrame& frame) {
    received.push_back(frame.ready().first_weights());
    if (received.size() == sent.size()) all.set_value();
    return Status();
  });
  all.get_future().wait();
  worker->Receive(nullptr);
  EXPECT_TRUE(received == sent);
}

TEST_F(PeerLinkTest, ARefusalCarriesItsCause) {
  const auto head = Dial(hub_);
  Accept()->Refuse("stripes differ");
  EXPECT_EQ(AwaitEnd(*head).code, ErrorCode::kRefused);
  EXPECT_EQ(AwaitEnd(*head).message, "stripes differ");
}

TEST_F(PeerLinkTest, SilenceEndsIt) {
  EXPECT_THAT(AwaitEnd(*Dial(hub_, 2s)).message, HasSubstr("silent for 2 s"));
}

TEST_F(PeerLinkTest, APeerThatReadsNothingCannotFillTheMemory) {
  const auto head = Dial(hub_);
  for (int sent = 0; sent < 100 && !head->ended(); ++sent) {
    head->Send(FrameWith(std::string(kMaxBodyBytes, 'x')));
  }
  EXPECT_THAT(head->ended().value_or(Error()).message, HasSubstr("MiB of messages wait"));
}

TEST_F(PeerLinkTest, ASiteIsTurnedAway) {
  const TlsContext site = Credential(Role::kSite, "north", "oslo");
  AwaitEnd(*Dial(site));  // In the hubs' protocol, it doesn't get past the listener.
  const auto channel = AwaitOn(io_, Channel::Dial(site, address(), 60s));
  EXPECT_THAT(AwaitEnd(*Accept()).message, HasSubstr("site \"oslo\" of \"north\""));
}

TEST_F(PeerLinkTest, AnotherRegionsHubIsTurnedAway) {
  const auto other = Dial(Credential(Role::kHub, "south"));
  EXPECT_THAT(AwaitEnd(*Accept()).message, HasSubstr("the hub of \"south\""));
}

}  // namespace
}  // namespace headwater
