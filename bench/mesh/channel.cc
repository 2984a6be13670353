// The CPU that a Channel spends on a byte: both ends of a loopback connection, on one thread.
#include "net/channel.h"

#include <benchmark/benchmark.h>

#include "proto/mesh.pb.h"

namespace headwater {
namespace {

asio::awaitable<void> Drain(std::shared_ptr<Channel> channel) {
  proto::mesh::Frame frame;
  Bytes body;
  Status status;
  while (status.ok()) status = co_await channel->Read(frame, body);
}

asio::awaitable<void> Fill(TlsContext tls, std::unique_ptr<Listener> listener,
                           benchmark::State& state) {
  const std::string address = "127.0.0.1:" + std::to_string(listener->port());
  const auto channel = co_await Channel::Dial(tls, address, std::chrono::seconds(10));
  const proto::mesh::Frame frame;
  const Bytes body(state.range(), std::byte{1});
  while (state.KeepRunning()) {
    const Status status = co_await (*channel)->Write(frame, body);
    if (!status.ok()) state.SkipWithError(status.error().message.c_str());
  }
  state.SetBytesProcessed(state.iterations() * state.range());
}

void SendAndReceive(benchmark::State& state) {
  const TlsContext tls =
      *TlsContext::FromPem(*IssueCredential(*MakeAuthority("bench"), {"bench", Role::kHub, "a"}));
  asio::io_context io;
  auto listener = Listener::Open(io, tls, "127.0.0.1:0", [&](std::shared_ptr<Channel> channel) {
    asio::co_spawn(io, Drain(std::move(channel)), asio::detached);
  });
  asio::co_spawn(io, Fill(tls, *std::move(listener), state), asio::detached);
  io.run();
}
BENCHMARK(SendAndReceive)->Arg(4 << 10)->Arg(64 << 10)->Arg(1 << 20)->MinTime(2);

}  // namespace
}  // namespace headwater
