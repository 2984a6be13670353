// The readers' service of each of a hub's processes, on loopback, with the test in place of the
// hub.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <numeric>

#include "base/convert.h"
#include "base/digest.h"
#include "base/ids.h"
#include "base/try.h"
#include "headwater/reader.h"
#include "hub/admin/reader_service.h"
#include "monitor/summary.h"
#include "net/credentials.h"
#include "proto/site.pb.h"

namespace headwater {

using namespace std::chrono_literals;

inline constexpr std::uint64_t kEntries = 2500;

// In version n, value i of the flat vector is i + n. It starts at version 7.
class FakeHub final : public HubView {
 public:
  // It sends a part in two halves, and holds every version from `oldest` on.
  struct Process final : StripeView {
    Process(FakeHub& hub, StripeId stripe, const ClusterConfig& config)
        : hub(hub), own(stripe), service(stripe == 0 ? &hub : nullptr, *this, config) {}

    [[nodiscard]] StripeId stripe() const override { return own; }
    Result<Held> Hold(std::uint64_t version) override {
      if (version < oldest) return Error{ErrorCode::kNotFound, "it is gone"};
      return held;
    }
    [[nodiscard]] std::vector<std::string> addresses() const override {
      std::vector<std::string> all;
      for (const Process& process : hub.processes) {
        const Process* spare = process.spare;
        all.push_back((spare != nullptr ? *spare : process).address());
      }
      return all;
    }
    Status ReadValues(const proto::Question::Pull& pull, const Sink& take) override {
      const std::uint64_t version = pull.version();
      const std::uint64_t skip = pull.skip();
      if (on_pull) on_pull(skip);
      if (version < oldest) return Error{ErrorCode::kNotFound, "it is gone"};
      const auto stripes = static_cast<std::uint32_t>(hub.processes.size());
      const Range part = hub.layout->StripeValues(own, stripes);
      std::vector<float> weights(part.count);
      std::iota(weights.begin(), weights.end(), static_cast<float>(part.first + version));
      if (wrong) weights[5] = -1;
      const ByteView rest = std::as_bytes(std::span(weights).subspan(skip));
      const std::size_t half = (part.count - skip) / 2 * sizeof(float);
      HW_TRY(take(rest.first(half)));
      if (on_half) on_half();
      return take(rest.subspan(half));
    }
    [[nodiscard]] std::string address() const {
      return "127.0.0.1:" + std::to_string(listener->port());
    }

    FakeHub& hub;
    StripeId own;
    const Held held = std::make_shared<int>();
    std::atomic<std::uint64_t> oldest = 0;
    std::atomic<const Process*> spare = nullptr;  // That has taken its place.
    std::atomic<bool> wrong = false;
    std::function<void(std::uint64_t skip)> on_pull;
    std::function<void()> on_half;
    ReaderService service;
    std::unique_ptr<Listener> listener;
    std::weak_ptr<Channel> latest;  // Only for the thread of `io`.
  };

  explicit FakeHub(std::uint32_t stripes = 1, TestAuthority issuer = TestAuthority())
      : authority(std::move(issuer)) {
    OpenAs({"run", Role::kSite, "north", "site"});
    config_.stripes = stripes;
    for (StripeId stripe = 0; stripe < stripes; ++stripe)
      Listen(processes.emplace_back(*this, stripe, config_));
    for (StripeId stripe = 0; stripe < stripes; ++stripe)
      Listen(spares.emplace_back(*this, stripe, config_));
    Advance(7);
    thread_ = std::thread([this] { io.run(); });
  }
  ~FakeHub() override {
    for (auto* group : {&processes, &spares}) {
      for (Process& process : *group) {
        process.service.Stop();
        process.listener.reset();
      }
    }
    io.stop();
    thread_.join();
    std::filesystem::remove(credential_);
  }

  void OpenAs(const Identity& holder) {
    std::ofstream(credential_) << *IssueCredential(authority.pem(), holder);
  }
  // The old process ends its latest connection, and takes no more.
  void TakeOver(StripeId stripe) {
    Process& old = processes[stripe];
    old.spare = &spares[stripe];
    asio::post(io, asio::use_future([&] { old.latest.lock()->Close(); })).get();
  }
  void Advance(std::uint64_t number) { newest_ = number; }

  [[nodiscard]] Version VersionOf(std::uint64_t number) const {
    std::vector<float> weights(layout->values());
    std::iota(weights.begin(), weights.end(), static_cast<float>(number));
    return {number, layout->DigestOfModel(weights)};
  }

  [[nodiscard]] std::unique_ptr<Reader> Open(std::chrono::milliseconds timeout = 60s,
                                             const std::string& address = "") const {
    auto reader =
        Reader::Open({address.empty() ? processes[0].address() : address, credential_}, timeout);
    EXPECT_TRUE(reader.ok()) << reader.error().message;
    return *std::move(reader);
  }

  proto::Picture Look(const proto::Look& /*look*/) override {
    proto::Picture picture;
    proto::Picture::Region& region = *picture.add_regions();
    region.set_name("north");
    *region.mutable_hub() = Summarize({.leader = 0}, {}, {.regions = {{}}});
    return picture;
  }
  Result<proto::Answer::Acknowledged> Acknowledged(Duration /*patience*/) override {
    return Error{ErrorCode::kUnavailable, "it has no peers"};
  }
  Result<proto::Answer::Rest> Rest(const proto::Question::Rest& /*question*/) override {
    return proto::Answer::Rest();
  }
  std::string ClusterFile() override { return ""; }
  Result<std::uint64_t> Origin() override {
    if (origin == 0) return CannotAnswerYet("it has no ledger");
    return origin.load();
  }
  Status Vouch() override { return {}; }
  Result<proto::OrderState> Submit(const proto::Order& /*order*/) override {
    proto::OrderState state;
    if (++reports > slow_reports) state.set_stage(proto::OrderState::SETTLED);
    return state;
  }
  Result<proto::Voters> Electorate() override { return proto::Voters(); }
  Result<std::vector<TensorSpec>> Tensors() override { return layout->tensors(); }
  Result<proto::Version> VersionAt(std::uint64_t /*number*/, Disk /*disk*/) override {
    const Result<Version> newest = Newest(Disk::kRecovered);
    if (!newest.ok()) return newest.error();
    return ToProto(has_digests ? *newest : Version{newest->number, Digest()});
  }
  Result<proto::DataAnswer> Data(const proto::DataQuery& /*query*/, Disk /*disk*/) override {
    return proto::DataAnswer();
  }
  Result<proto::QuarantineList> Quarantined() override { return proto::QuarantineList(); }
  Result<proto::History> History() override { return proto::History(); }
  Result<Version> Newest(Disk /*disk*/) override {
    stalled.wait(true);
    if (!recovered) return Error{ErrorCode::kUnavailable, "still recovering"};
    return VersionOf(newest_);
  }
  Result<std::vector<std::string>> Manifests(std::uint64_t first, std::uint32_t most,
                                             Disk /*disk*/) override {
    if (!has_old_entries) return CannotAnswerYet("it is fetching old entries");
    std::vector<std::string> manifests;
    for (std::uint64_t index = first; index <= kEntries && manifests.size() < most; ++index) {
      proto::Manifest manifest;
      manifest.set_index(index);
      if (index == 2) manifest.mutable_payload()->set_bytes(99);
      if (index == 3) manifest.add_judgements()->set_tokens(5);
      manifests.push_back(manifest.SerializeAsString());
    }
    return manifests;
  }
  Result<proto::LedgerFindings> Find(const proto::LedgerQuery& /*query*/, Disk /*disk*/) override {
    proto::LedgerFindings found;
    found.add_findings()->set_verdict(static_cast<std::uint32_t>(Verdict::kRefusedClosed));
    return found;
  }

  const std::shared_ptr<const Layout> layout =
      std::make_shared<Layout>(*Layout::Of({{.name = "count", .shape = {3}, .buffer = true},
                                            {.name = "w", .shape = {500, 300}},
                                            {.name = "empty", .shape = {0}}}));
  TestAuthority authority;
  asio::io_context io;
  std::deque<Process> processes;
  std::deque<Process> spares;  // One for each stripe.
  std::atomic<std::uint64_t> origin = 1;
  std::atomic<int> reports = 0;
  std::atomic<int> slow_reports = 0;  // So many of the first aren't recorded yet.
  std::atomic<bool> has_old_entries = true;
  std::atomic<bool> has_digests = true;  // Of versions that are asked for by number.
  std::atomic<bool> recovered = true;
  std::atomic<bool> stalled = false;

 private:
  static asio::awaitable<void> Greet(Process& process, std::shared_ptr<Channel> channel) {
    proto::FromSite first;
    Bytes body;
    const Status read = co_await channel->Read(first, body);
    process.latest = channel;
    if (process.spare != nullptr) channel->Close();
    if (read.ok() && first.hello().reader()) process.service.Serve(channel);
  }

  void Listen(Process& process) {
    process.listener = *Listener::Open(
        io, authority.Issue(Role::kHub, "north"), "127.0.0.1:0", [&process](const auto& channel) {
          asio::co_spawn(channel->executor(), Greet(process, channel), asio::detached);
        });
  }

  ClusterConfig config_{.run = "run", .regions = {{.name = "north"}}};
  const std::string credential_ = testing::TempDir() + "reader-" + std::to_string(RandomNonce());
  std::atomic<std::uint64_t> newest_ = 0;
  std::thread thread_;
};

}  // namespace headwater
