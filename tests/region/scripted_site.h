// One connection of a peer that is scripted frame by frame, and so can break the protocol's rules.
#pragma once

#include "base/convert.h"
#include "base/ids.h"
#include "base/runs.h"
#include "numeric/codec.h"
#include "proto/site.pb.h"
#include "region/test_hub.h"

namespace headwater::regional {

class ScriptedSite {
 public:
  explicit ScriptedSite(TestHub& hub, StripeId stripe = 0, const std::string& holder = "site")
      : hub_(hub),
        layout_(*hub.layout),
        stripe_(stripe),
        values_(layout_.StripeValues(stripe, hub.stripes())) {
    DialAs(holder);
  }

  void Send(const proto::FromSite& message, ByteView body = {}) {
    static_cast<void>(Run(channel_->Write(message, body)));
  }

  // Skips other frames, but keeps a Call for later. Empty if the hub closes the connection first.
  std::optional<proto::ToSite> Await(proto::ToSite::KindCase kind) {
    proto::ToSite message;
    Bytes body;
    if (kind == proto::ToSite::kCall && call_) return std::exchange(call_, std::nullopt);
    while (Run(channel_->Read(message, body)).ok()) {
      if (message.kind_case() == kind) return message;
      if (message.has_call()) call_ = message;
    }
    return std::nullopt;
  }
  bool IsClosed() { return !Await(proto::ToSite::KIND_NOT_SET); }

  // `held` is the version of a model that an earlier hub gave it.
  void SendHello(const std::string& name, std::uint64_t session, std::optional<Version> held = {}) {
    if (name != holder_) DialAs(name);
    proto::FromSite message;
    proto::Hello& hello = *message.mutable_hello();
    if (held) {
      *hello.mutable_newest_seen() = *hello.mutable_held()->mutable_version() = ToProto(*held);
      hello.mutable_held()->set_hub_nonce(1);
      hello.mutable_held()->set_round(1);
    }
    hello.set_name(name);
    hello.set_ranks(1);
    hello.set_session(session);
    *hello.mutable_model() = ToProto(layout_.tensors());
    for (std::size_t index = 0; index < layout_.tensors().size(); ++index) {
      SetRange(*hello.add_holds(), layout_.tensor(index));
    }
    Send(message);
  }

  proto::Welcome Greet(const std::string& name, std::uint64_t session) {
    SendHello(name, session);
    return Await(proto::ToSite::kWelcome).value().welcome();
  }

  void Attach(const proto::Welcome& welcome) {
    proto::FromSite message;
    message.mutable_attach()->set_hub_nonce(welcome.hub_nonce());
    message.mutable_attach()->set_stripe(stripe_);
    message.mutable_attach()->set_ticket(welcome.ticket());
    Send(message);
  }

  void AwaitVector() {
    while (!Await(proto::ToSite::kChunk).value().chunk().last()) {
    }
  }

  // Waits for a call, answers it, and waits for credit.
  proto::Credit Offer(std::uint64_t update, std::uint64_t last_reset = 0) {
    EXPECT_TRUE(Await(proto::ToSite::kCall));
    proto::FromSite message;
    message.mutable_offer()->set_update(update);
    message.mutable_offer()->set_last_reset(last_reset);
    message.mutable_offer()->set_tokens(10);
    message.mutable_offer()->set_steps(1);
    Send(message);
    return Await(proto::ToSite::kCredit).value().credit();
  }

  void SendRun(const Range& run, bool last, std::size_t missing_bytes = 0, float value = 1) {
    proto::FromSite message;
    SetRange(*message.mutable_chunk()->add_runs(), run);
    message.mutable_chunk()->set_last(last);
    std::vector<float> values(run.count, value);
    Bytes body = Encode(kLossless, values);
    body.resize(body.size() - missing_bytes);
    Send(message, body);
  }

  // The start of a chunk. After a pause, in which the hub reads that, a few bytes follow.
  void BreakOffInsideAChunk() {
    proto::FromSite message;
    message.mutable_chunk();
    channel_->MoreFollows();
    Send(message, Bytes(250'000, std::byte{0}));
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    constexpr std::array<char, 3> kStartOfRecord{23, 3, 3};
    std::error_code ignored;
    channel_->socket().send(asio::buffer(kStartOfRecord), 0, ignored);
  }

  // This stripe's part of a vector.
  void SendAll(float value) {
    for (const Range& run : RunsOf(layout_, {values_})) {
      SendRun(run, run.end() == values_.end(), 0, value);
    }
  }

 private:
  void DialAs(const std::string& holder) {
    if (channel_) channel_->Close();
    holder_ = holder;
    channel_ = *Run(Channel::Dial(hub_.tls(holder), hub_.address(stripe_), kPatience));
  }

  static void SetRange(auto& to, const Range& from) {
    to.set_first(from.first);
    to.set_count(from.count);
  }

  // co_spawn needs a result with a default value, which Result hasn't.
  template <typename T>
  static asio::awaitable<void> Store(asio::awaitable<T> work, std::optional<T>& result) {
    result.emplace(co_await std::move(work));
  }

  template <typename T>
  T Run(asio::awaitable<T> work) {
    std::optional<T> result;
    asio::co_spawn(io_, Store(std::move(work), result), asio::detached);
    io_.restart();
    while (!result) io_.run_one();
    return *std::move(result);
  }

  TestHub& hub_;
  std::string holder_;
  const Layout& layout_;
  StripeId stripe_;
  Range values_;
  std::optional<proto::ToSite> call_;
  asio::io_context io_;
  std::shared_ptr<Channel> channel_;
};

}  // namespace headwater::regional
