// One process of a hub, whose every frame the test reads and writes itself.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <thread>

#include "base/runs.h"
#include "client/site/coded_vector.h"
#include "net/channel.h"

namespace headwater {

// It does nothing between calls, so to a site it is a paused process until the test accepts.
class ScriptedHub {
 public:
  explicit ScriptedHub(const TlsContext& tls)
      : listener_(*Listener::Open(io_, tls, "127.0.0.1:0",
                                  [this](auto channel) { arrived_.push_back(channel); })) {}

  [[nodiscard]] std::string address() const {
    return "127.0.0.1:" + std::to_string(listener_->port());
  }

  // Moves on to the next connection that says anything, and returns that.
  proto::FromSite Accept() {
    for (Bytes body;;) {
      RunUntil([this] { return !arrived_.empty(); });
      channel_ = arrived_.front();
      arrived_.pop_front();
      proto::FromSite frame;
      if (Await(channel_->Read(frame, body)).ok()) return frame;
    }
  }

  // Skips heartbeats. Empty once the connection has ended.
  proto::FromSite Read(Bytes& body) {
    proto::FromSite frame;
    do {
      if (!Await(channel_->Read(frame, body)).ok()) return {};
    } while (frame.has_heartbeat());
    return frame;
  }

  void Write(const proto::ToSite& frame, ByteView body = {}) {
    EXPECT_TRUE(Await(channel_->Write(frame, body)).ok());
  }

  // It may fail.
  void WriteHeartbeat() {
    proto::ToSite frame;
    frame.mutable_heartbeat();
    std::ignore = Await(channel_->Write(frame, {}));
  }

  // A Model, and then `value` for all of `runs`.
  void WritePart(const proto::Model& model, const std::vector<Range>& runs, float value) {
    proto::ToSite frame;
    *frame.mutable_model() = model;
    Write(frame);
    CodedVector codes(runs, 0, kLossless);
    for (std::size_t index = 0; index < runs.size(); ++index) {
      std::vector<float> values(runs[index].count, value);
      codes.Set(index, values);
    }
    for (Range left{0, runs.size()}; !frame.chunk().last();) {
      frame.Clear();
      const ByteView body = codes.TakeChunk(left, *frame.mutable_chunk());
      Write(frame, body);
    }
  }

  // The values of an upload that must consist of `runs`.
  std::vector<float> ReadPart(const std::vector<Range>& runs) {
    CodedVector codes(runs, 0, kLossless);
    Range left{0, runs.size()};
    Bytes body;
    for (bool last = false; !last;) {
      const proto::FromSite frame = Read(body);
      if (!frame.has_chunk() || !codes.PutChunk(left, frame.chunk(), body).ok()) return {};
      last = frame.chunk().last();
    }
    std::vector<float> values;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      values.resize(values.size() + runs[index].count);
      AddDecoded(codes.run(index), 1, std::span(values).last(runs[index].count));
    }
    return values;
  }

  void HangUp() { channel_->Close(); }

 private:
  template <typename Done>
  void RunUntil(Done done) {
    io_.restart();
    for (const Instant deadline = Clock::now() + std::chrono::minutes(1); !done();) {
      if (io_.run_one_until(deadline) == 0) throw std::runtime_error("the site never got there");
    }
  }

  Status Await(asio::awaitable<Status> operation) {
    std::optional<Status> status;
    asio::co_spawn(channel_->executor(), std::move(operation),
                   [&](const std::exception_ptr&, Status result) { status = std::move(result); });
    RunUntil([&] { return status.has_value(); });
    return *status;
  }

  asio::io_context io_;
  std::deque<std::shared_ptr<Channel>> arrived_;
  std::unique_ptr<Listener> listener_;
  std::shared_ptr<Channel> channel_;
};

}  // namespace headwater
