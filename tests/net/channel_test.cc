#include "net/channel.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <deque>
#include <random>
#include <thread>

#include "net/await.h"
#include "net/credentials.h"
#include "net/lossy.h"
#include "net/tls_channel.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using google::protobuf::BytesValue;
using ::testing::HasSubstr;

asio::awaitable<void> Echo(std::shared_ptr<Channel> channel) {
  BytesValue header;
  Bytes body;
  for (;;) {
    Status status = co_await channel->Read(header, body);
    if (status.ok()) status = co_await channel->Write(header, body);
    if (!status.ok()) co_return;
  }
}

class ChannelTest : public ::testing::Test {
 protected:
  ChannelTest() { Listen(authority_.Issue(Role::kHub, "oslo")); }
  ~ChannelTest() override {
    io_.stop();
    thread_.join();
  }

  void Listen(const TlsContext& tls) {
    listener_ = *Listener::Open(io_, tls, "127.0.0.1:0", [](std::shared_ptr<Channel> channel) {
      const auto executor = channel->executor();
      asio::co_spawn(executor, Echo(std::move(channel)), asio::detached);
    });
    address_ = "127.0.0.1:" + std::to_string(listener_->port());
  }

  Result<std::shared_ptr<Channel>> Dial(const TlsContext& tls, Duration timeout = 30s) {
    return AwaitOn(io_, Channel::Dial(tls, address_, timeout));
  }

  void ExpectEcho(Channel& channel, std::size_t header_bytes, std::size_t body_bytes) {
    BytesValue header;
    header.set_value(std::string(header_bytes, 'h'));
    Bytes body(body_bytes);
    for (auto& byte : body) byte = static_cast<std::byte>(random_());
    ASSERT_TRUE(AwaitOn(io_, channel.Write(header, body)).ok());
    BytesValue header_back;
    Bytes body_back;
    ASSERT_TRUE(AwaitOn(io_, channel.Read(header_back, body_back)).ok());
    EXPECT_TRUE(header_back.value() == header.value());
    EXPECT_TRUE(body_back == body);
  }

  // A connection on which the test writes its own bytes.
  class Raw {
   public:
    Raw(ChannelTest& test, const TlsContext& tls)
        : socket_(test.io_), ssl_(SSL_new(tls.native().get()), SSL_free) {
      OfferProtocol(*ssl());
      socket_.connect({asio::ip::address_v4::loopback(), test.listener_->port()});
      SSL_set_fd(ssl(), socket_.native_handle());
    }
    SSL* ssl() { return ssl_.get(); }
    bool Accepted() { return SSL_connect(ssl()) == 1 && ReadByte() && SkipProbe(*ssl()); }
    bool ReadByte() {
      char byte = 0;
      return SSL_read(ssl(), &byte, 1) == 1;
    }

   private:
    asio::ip::tcp::socket socket_;
    std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  };

  TestAuthority authority_;
  TlsContext site_ = authority_.Issue(Role::kSite, "oslo", "site-3");
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> work_ = asio::make_work_guard(io_);
  std::unique_ptr<Listener> listener_;
  std::string address_;
  std::mt19937 random_{1};
  std::thread thread_{[this] { io_.run(); }};
};

TEST_F(ChannelTest, CarriesFramesOfEverySize) {
  const auto channel = *Dial(site_);
  EXPECT_EQ(channel->peer().region, "oslo");
  for (const std::size_t header : {0, 5, 16373, 300'000}) {
    for (const std::size_t body : {0, 1, 16376, 16384, 200'000, int{kMaxBodyBytes}}) {
      ExpectEcho(*channel, header, body);
    }
  }
}

int SegmentBytesOf(Channel& channel) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  ::getsockopt(channel.socket().native_handle(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
  return bytes;
}

TEST_F(ChannelTest, ASoundPathKeepsItsLargePackets) {
  EXPECT_GT(SegmentBytesOf(**Dial(site_)), kSmallSegmentBytes);
}

// No path that carries IPv6 takes less. A handshake's flight alone is larger.
constexpr std::uint32_t kNarrowestPath = 1280 - 40;

TEST_F(ChannelTest, APathThatDropsLargePacketsOnTheWayThereGetsSmallOnes) {
  DropPackets(address_, kPacketLength, kNarrowestPath);
  const auto channel = *Dial(site_);
  ASSERT_LE(SegmentBytesOf(*channel), kSmallSegmentBytes);
  ExpectEcho(*channel, 5, 2000);
}

TEST_F(ChannelTest, APathThatDropsLargePacketsOnTheWayBackGetsSmallOnes) {
  const Gate narrow = [this] {
    DropPackets(address_, kPacketLength, kNarrowestPath, LossAt::kDialers);
    return Turn::kNow;
  };
  const auto hub = authority_.Issue(Role::kHub, "oslo");
  const auto channel = *AwaitOn(io_, Channel::DialAsHub(hub, address_, 30s, &narrow));
  ASSERT_LE(SegmentBytesOf(*channel), kSmallSegmentBytes);
  ExpectEcho(*channel, 5, 2000);
}

TEST_F(ChannelTest, FramesThatShareAWriteComeWholeAndInOrder) {
  const auto channel = *Dial(site_);
  const std::vector<Bytes> bodies{Bytes(3, std::byte{1}), {}, Bytes(20'000, std::byte{2})};
  BytesValue header;
  for (const Bytes& body : bodies) {
    if (&body != &bodies.back()) channel->MoreFollows();
    ASSERT_TRUE(AwaitOn(io_, channel->Write(header, body)).ok());
  }
  for (const Bytes& body : bodies) {
    Bytes back;
    ASSERT_TRUE(AwaitOn(io_, channel->Read(header, back)).ok());
    EXPECT_TRUE(back == body);
  }
}

TEST_F(ChannelTest, RefusesAnotherAuthority) {
  const auto channel = Dial(TestAuthority().Issue(Role::kSite, "oslo"));
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kRefused);
}

TEST_F(ChannelTest, RefusesADialerThatTrustsUsButIsNotOurs) {
  const TlsContext stranger = TestAuthority().Issue(Role::kHub, "oslo");
  SSL_CTX_set_verify(stranger.native().get(), SSL_VERIFY_NONE, nullptr);
  const auto channel = Dial(stranger);
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kRefused);
}

TEST_F(ChannelTest, RefusesASitePosingAsAHub) {
  Listen(site_);
  const auto channel = Dial(site_);
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kRefused);
}

TEST_F(ChannelTest, RefusesAnotherProtocolVersion) {
  const auto channel = AwaitOn(io_, DialFor("headwater/0", site_, address_, 30s, nullptr));
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kRefused);
  EXPECT_THAT(channel.error().message, HasSubstr("protocol version"));
  EXPECT_THAT(channel.error().message,
              HasSubstr("the caller headwater/0, and the hub " + std::string(kSiteProtocol)));
}

TEST_F(ChannelTest, ASiteMayNotSpeakTheHubsProtocol) {
  const auto channel = AwaitOn(io_, Channel::DialAsHub(site_, address_, 30s));
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kRefused);
}

TEST_F(ChannelTest, ABadFrameClosesOnlyItsConnection) {
  const auto good = *Dial(site_);
  const std::vector<std::array<std::uint32_t, 3>> frames = {
      {kMaxHeaderBytes + 1, 0, 0}, {0, kMaxBodyBytes + 1, 0}, {4, 0, 0xffffffff}};
  for (const auto& frame : frames) {
    Raw raw(*this, site_);
    ASSERT_TRUE(raw.Accepted());
    SSL_write(raw.ssl(), frame.data(), sizeof frame);
    EXPECT_FALSE(raw.ReadByte());
    ExpectEcho(*good, 3, 3);
  }
}

TEST_F(ChannelTest, AHerdWaitsForItsHandshakesAndNoneIsPushedOut) {
  const TlsContext site = authority_.Issue(Role::kSite, "oslo");
  std::deque<Raw> herd;
  while (herd.size() < kMaxPendingHandshakes + 200) herd.emplace_back(*this, site);
  const auto let_the_door_work = [this]() -> asio::awaitable<void> {
    for (int turn = 0; turn < 5000; ++turn) co_await asio::post(io_, asio::use_awaitable);
  };
  asio::co_spawn(io_, let_the_door_work(), asio::use_future).get();
  EXPECT_EQ(SSL_connect(herd.front().ssl()), 1);
}

TEST_F(ChannelTest, DialGivesUpOnASilentPeer) {
  const asio::ip::tcp::acceptor silent(io_, {asio::ip::address_v4::loopback(), 0});
  address_ = "127.0.0.1:" + std::to_string(silent.local_endpoint().port());
  EXPECT_EQ(Dial(site_, 50ms).error().code, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, ADestroyedListenerFreesItsPort) {
  listener_.reset();
  EXPECT_EQ(Dial(site_).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(Listener::Open(io_, site_, address_, [](auto) {}).ok());
}

TEST_F(ChannelTest, WritingToAClosedPeerFailsWithoutASignal) {
  listener_ =
      *Listener::Open(io_, authority_.Issue(Role::kHub, "oslo"), "127.0.0.1:0", [](auto) {});
  address_ = "127.0.0.1:" + std::to_string(listener_->port());
  const auto channel = *Dial(site_);
  const Bytes body(1000, std::byte{0});
  const BytesValue header;
  Status status;
  while (status.ok()) status = AwaitOn(io_, channel->Write(header, body));
  EXPECT_EQ(status.error().code, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, NamesABadAddress) {
  for (const char* address : {"", "localhost", ":80", "localhost:http", "localhost:70000"}) {
    address_ = address;
    EXPECT_THAT(Dial(site_).error().message, HasSubstr("host:port"));
  }
}

TEST(TlsTest, ACredentialKeepsItsIdentity) {
  const Identity identity =
      TestAuthority("α run").Issue(Role::kSite, "são/paulo", "a,b").identity();
  EXPECT_EQ(identity.run, "α run");
  EXPECT_EQ(identity.role, Role::kSite);
  EXPECT_EQ(identity.region, "são/paulo");
  EXPECT_EQ(identity.name, "a,b");
}

TEST(TlsTest, RefusesWrongFiles) {
  const TestAuthority authority;
  const Identity holder{"run", Role::kHub, "oslo"};
  const std::string credential = *IssueCredential(authority.pem(), holder);
  EXPECT_FALSE(IssueCredential(credential, holder).ok());
  EXPECT_FALSE(IssueCredential(authority.pem(), {"other", Role::kHub, "oslo"}).ok());
  EXPECT_FALSE(TlsContext::FromPem(authority.pem()).ok());
  EXPECT_FALSE(TlsContext::FromPem(credential.substr(0, credential.size() - 100)).ok());
  EXPECT_THAT(TlsContext::Load("missing.pem").error().message, HasSubstr("missing.pem"));
}

TEST_F(ChannelTest, AnAnswerThatIsNotTlsRefusesNobody) {
  asio::ip::tcp::acceptor proxy(io_, {asio::ip::address_v4::loopback(), 0});
  address_ = "127.0.0.1:" + std::to_string(proxy.local_endpoint().port());
  asio::ip::tcp::socket caller(io_);
  const std::jthread answering([&] {
    proxy.accept(caller);
    asio::write(caller, asio::buffer("HTTP/1.1 503 Service Unavailable\r\n\r\n"));
  });
  const auto channel = Dial(authority_.Issue(Role::kSite, "oslo"));
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(channel.error().message, HasSubstr("not a hub"));
}

TEST_F(ChannelTest, ThePeerSeesACloseThoughACopyOfTheDescriptorLives) {
  const auto channel = Dial(authority_.Issue(Role::kSite, "oslo"));
  ASSERT_TRUE(channel.ok());
  const int copy = ::dup((*channel)->socket().native_handle());  // As a forked child has.
  asio::post(io_, [open = *channel] { open->Close(); });
  pollfd hung_up{.fd = copy, .events = POLLRDHUP};
  EXPECT_EQ(::poll(&hung_up, 1, 60'000), 1);  // The echo ends when it sees that, and closes too.
  ::close(copy);
}

TEST_F(ChannelTest, ARemovedRegionsSitesAreCutOffAndToldWhy) {
  const TlsContext hub = authority_.Issue(Role::kHub, "oslo");
  Listen(hub);
  const auto before = Dial(authority_.Issue(Role::kSite, "south", "gus"));
  ASSERT_TRUE(before.ok());
  hub.RemoveRegion("south");
  BytesValue header;
  Bytes body;
  ASSERT_TRUE(AwaitOn(io_, (*before)->Write(header, body)).ok());
  EXPECT_FALSE(AwaitOn(io_, (*before)->Read(header, body)).ok());
  const auto after = Dial(authority_.Issue(Role::kSite, "south"));
  ASSERT_FALSE(after.ok());
  EXPECT_EQ(after.error().code, ErrorCode::kRefused);
  EXPECT_THAT(after.error().message, HasSubstr("was removed"));
  EXPECT_TRUE(Dial(authority_.Issue(Role::kSite, "oslo")).ok());
}

}  // namespace
}  // namespace headwater
