// Mangled streams of frames, through a real connection.
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <future>
#include <random>
#include <thread>

#include "net/channel.h"
#include "net/credentials.h"
#include "proto/site.pb.h"

namespace headwater {
namespace {

using Prefix = std::array<std::uint32_t, 2>;  // The lengths of the header and the body.

std::string ValidStream(std::mt19937_64& random) {
  std::string stream;
  for (int frame = 0; frame < 4; ++frame) {
    proto::FromSite header;
    header.mutable_chunk()->add_runs()->set_count(random());
    const Prefix prefix{static_cast<std::uint32_t>(header.ByteSizeLong()),
                        static_cast<std::uint32_t>(random() % 20)};
    stream.append(reinterpret_cast<const char*>(prefix.data()), sizeof(prefix));
    stream += header.SerializeAsString() + std::string(prefix[1], 'b');
  }
  return stream;
}

// The bodies before the first frame that is malformed or cut short.
std::vector<Bytes> ExpectedBodies(std::string_view stream) {
  std::vector<Bytes> bodies;
  for (Prefix prefix; stream.size() >= sizeof(prefix);) {
    stream.remove_prefix(stream.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix)));
    const auto [header, body] = prefix;
    if (std::size_t{header} + body > stream.size() ||
        !proto::FromSite().ParseFromString(std::string(stream.substr(0, header)))) {
      break;
    }
    bodies.push_back(CopyBytes(AsBytes(stream.substr(header, body))));
    stream.remove_prefix(header + body);
  }
  return bodies;
}

asio::awaitable<void> ReadAll(std::shared_ptr<Channel> channel,
                              std::promise<std::vector<Bytes>> done) {
  std::vector<Bytes> bodies;
  proto::FromSite header;
  for (Bytes body;; bodies.push_back(body)) {
    const Status read = co_await channel->Read(header, body);
    if (!read.ok()) break;
  }
  done.set_value(std::move(bodies));
}

void Send(const TlsContext& tls, asio::ip::tcp::socket& socket, const std::string& stream) {
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(tls.native().get()), SSL_free);
  OfferProtocol(*ssl);
  SSL_set_fd(ssl.get(), socket.native_handle());
  char accepted = 0;
  EXPECT_TRUE(SSL_connect(ssl.get()) == 1 && SSL_read(ssl.get(), &accepted, 1) == 1 &&
              SkipProbe(*ssl));
  EXPECT_EQ(SSL_write(ssl.get(), stream.data(), static_cast<int>(stream.size())), stream.size());
  socket.close();
}

TEST(Frames, AMangledStreamYieldsExactlyItsLeadingGoodFrames) {
  const google::protobuf::LogSilencer quiet;
  const TestAuthority authority;
  const TlsContext site = authority.Issue(Role::kSite, "north");
  asio::io_context io;
  std::vector<std::promise<std::vector<Bytes>>> trials(500);
  std::size_t accepted = 0;
  const auto listener = *Listener::Open(
      io, authority.Issue(Role::kHub, "north"), "127.0.0.1:0",
      [&](const std::shared_ptr<Channel>& channel) {
        asio::co_spawn(channel->executor(), ReadAll(channel, std::move(trials.at(accepted++))),
                       asio::detached);
      });
  std::vector<std::future<std::vector<Bytes>>> results(trials.size());
  std::ranges::transform(trials, results.begin(), [](auto& trial) { return trial.get_future(); });
  std::thread server([&] { io.run(); });

  std::mt19937_64 random(1);
  for (auto& result : results) {
    std::string stream = ValidStream(random);
    const std::size_t at = random() % stream.size();
    const std::size_t removed = random() % 3;
    stream.replace(at, removed, random() % 3, '\0');
    stream[random() % stream.size()] = static_cast<char>(random());
    asio::ip::tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), listener->port()});
    Send(site, socket, stream);
    EXPECT_EQ(result.get(), ExpectedBodies(stream));
  }
  io.stop();
  server.join();
}

}  // namespace
}  // namespace headwater
