// A region's stripes on loopback with the test as its global tier, and the sites that dial it.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>
#include <thread>

#include "base/convert.h"
#include "base/digest.h"
#include "base/ids.h"
#include "headwater/site.h"
#include "net/credentials.h"
#include "numeric/codec.h"
#include "region/site_service.h"
#include "region/stripe_service.h"

namespace headwater::regional {

using namespace std::chrono_literals;

inline constexpr Duration kPatience = 60s;
inline constexpr std::chrono::milliseconds kPatienceToLeave = 60s;

// Repeats `done` until it holds. False if it never did.
template <typename Done>
[[nodiscard]] bool Eventually(Done done) {
  for (const Instant limit = Clock::now() + kPatience; Clock::now() < limit;) {
    if (done()) return true;
    std::this_thread::sleep_for(2ms);
  }
  return false;
}

// Several chunks, a last block with padding, and a buffer.
inline std::vector<TensorSpec> TestModel() {
  return {{.name = "weight", .shape = {600, 500}, .kind = TensorKind::kPlain},
          {.name = "bias", .shape = {333}},
          {.name = "mean", .shape = {70}, .buffer = true}};
}

class TestHub {
 public:
  explicit TestHub(int bits = 32, Duration silence = 20s, std::uint32_t stripes = 1)
      : TestHub({.run = "run",
                 .regions = {{.name = "oslo"}},
                 .silence = silence,
                 .lan_bits = bits,
                 .model_bits = bits,
                 .stripes = stripes}) {}
  // It shares the credentials of `twin`, if there is one.
  explicit TestHub(ClusterConfig config, const TestHub* twin = nullptr)
      : authority_(twin != nullptr ? twin->authority_ : TestAuthority()),
        config_(std::move(config)),
        addresses_(config_.stripes, "127.0.0.1:0") {
    std::filesystem::create_directories(folder_);
    Restart();
  }
  ~TestHub() {
    Stop();
    std::filesystem::remove_all(folder_);
  }

  static ClusterConfig WithSpare() {
    ClusterConfig config{.run = "run", .regions = {{.name = "oslo", .machines = {{}, {}}}}};
    config.lan_bits = config.model_bits = 32;
    config.takeover = 100ms;
    return config;
  }

  void Stop() {
    if (stripes_.empty()) return;
    link_->stop();
    link_->join();
    stripes_.front().Stop();
    head_.reset();
    stripes_.clear();
  }

  void Restart(bool had_sites = false) {
    kept_.clear();
    while (kept_.size() < stripes()) kept_.push_back(std::make_shared<KeptRounds>());
    BeginShift(had_sites);
  }

  // Its stripes go on with what they have kept.
  void BeginShift(bool had_sites) {
    Stop();
    link_.emplace(1);
    const TlsContext tls = authority_.Issue(Role::kHub, "oslo");
    const auto on_reader = [this](const std::shared_ptr<Channel>&) {
      ++readers;
      readers_block.wait(true);
    };
    const auto wake = [this] { ++wakes; };
    std::promise<void> started;
    asio::post(*link_, [all = started.get_future()] { all.wait(); });
    for (StripeId stripe = 0; stripe < stripes(); ++stripe) {
      const auto send = [this, stripe](const proto::RegionReport& report) {
        const auto take = [=, this] { EXPECT_TRUE(head_->OnReport(stripe, report).ok()); };
        stripe == 0 ? take() : asio::post(*link_, take);
      };
      StripeService& service = stripes_.emplace_back(
          config_, 0, StripeService::Options{stripe, send, wake, on_reader, kept_[stripe]});
      const std::string machine = addresses_[stripe].ends_with(":0") ? "" : addresses_[stripe];
      ASSERT_TRUE(service.Listen(tls, addresses_[stripe], machine).ok());
      addresses_[stripe] = "127.0.0.1:" + std::to_string(service.port());
      if (stripe != 0) service.Serve();
    }
    const auto send = [this](StripeId stripe, const proto::RegionOrder& order) {
      if (order.has_begin()) nonce_ = order.begin().hub_nonce();
      asio::post(*link_, [=, this] { EXPECT_TRUE(worker(stripe).OnOrder(order).ok()); });
    };
    head_ = SiteService::Start(config_, 0, stripes_.front(),
                               {addresses_, {}, send, wake, had_sites, fits});
    head_->Serve();
    started.set_value();
  }

  // No order or report arrives until the result is set or destroyed.
  [[nodiscard]] std::promise<void> StallLinks() {
    std::promise<void> resume;
    asio::post(*link_, [resumed = resume.get_future()] { resumed.wait(); });
    return resume;
  }

  // Only while it is stopped.
  KeptRounds& kept(StripeId stripe) { return *kept_.at(stripe); }
  // Known only with several stripes.
  [[nodiscard]] std::uint64_t nonce() const { return nonce_; }
  SiteService* operator->() { return head_.get(); }
  StripeService& worker(StripeId stripe) { return stripes_.at(stripe); }
  [[nodiscard]] std::uint32_t stripes() const { return config_.stripes; }
  [[nodiscard]] const std::string& address(StripeId stripe = 0) const { return addresses_[stripe]; }
  [[nodiscard]] TlsContext tls(const std::string& name) const {
    return *TlsContext::FromPem(
        *IssueCredential(authority_.pem(), {"run", Role::kSite, "oslo", name}));
  }

  HubAddress Credential(const std::string& region, const std::string& name) {
    const std::filesystem::path file = folder_ / std::to_string(RandomNonce());
    std::ofstream(file) << *IssueCredential(authority_.pem(), {"run", Role::kSite, region, name});
    return {address(), file};
  }

  static Version VersionOf(std::uint64_t number) { return {number, {7, number}}; }

  // Asks for them, and joins the stripes' parts once all are there.
  std::optional<FirstWeights> TakeFirstWeights() {
    head_->WantFirstWeights();
    FirstWeights whole;
    Floats weights;
    for (StripeId stripe = 0; stripe < stripes(); ++stripe) {
      const std::optional<FirstWeights> part = Stripe(stripe).TakeFirstWeights();
      if (!part) return std::nullopt;
      whole.layout = part->layout;
      weights.insert(weights.end(), part->weights->begin(), part->weights->end());
    }
    whole.weights = std::make_shared<const Floats>(std::move(weights));
    return whole;
  }

  void Adopt(const Version& version, std::span<const float> weights) {
    Hold();
    const RegionalTier::Move move = head_->MoveOnto(*layout, version, 0);
    for (StripeId stripe = 0; stripe < stripes(); ++stripe) {
      if (move == RegionalTier::Move::kAnew) Stripe(stripe).Reset(layout);
      const auto own = layout->StripeValues(stripe, stripes()).Of(weights);
      Stripe(stripe).Edit(TilesOf(layout->Stripe(stripe, stripes())),
                          [&](const Tile& tile, auto /*progress*/, std::span<float> model) {
                            std::ranges::copy(tile.values.Of(own), model.begin());
                          });
    }
    head_->Adopted(layout, version, {});
    head_->Release();
    // Sites can get a first model only once the stripes have published it.
    Hold();
    head_->Release();
  }

  // Sets every value of the model to `value`.
  void Adopt(std::uint64_t number, float value) {
    std::vector<float> weights(layout->values());
    for (std::size_t index = 0; index < layout->tensors().size(); ++index) {
      std::ranges::fill(layout->tensor(index).Of(weights), value);
    }
    Adopt(VersionOf(number), weights);
  }

  void Hold() {
    head_->Hold();
    ASSERT_TRUE(Eventually([&] { return head_->view().held; }));
  }

  void Begin(float value) {
    head_->Grant(1);
    Adopt(0, value);
  }

  // Closes the open delta, and takes all of it.
  ClosedDelta Seal(std::vector<float>& delta) {
    Hold();
    ClosedDelta closed = head_->Close(kLossless);
    head_->Release();
    delta.assign(layout->values(), 0);
    std::uint32_t shard = 0;
    for (StripeId stripe = 0; stripe < stripes(); ++stripe) {
      for (const Blob& piece : Stripe(stripe).Seal({closed.sequence, kLossless}).pieces) {
        AddDecoded(*piece, 1, layout->shard(shard++).Of(delta));
      }
    }
    return closed;
  }

  void Judge(const ClosedDelta& closed, bool applied, std::uint64_t incarnation = 1) {
    proto::Judgement judgement;
    *judgement.mutable_delta() = ToProto(DeltaId{0, incarnation, closed.sequence});
    judgement.set_applied(applied);
    *judgement.mutable_tally() = closed.tally;
    head_->Judged(judgement, closed.base);
  }

  SiteStatus StatusOf(const std::string& name) {
    for (const SiteStatus& site : head_->status().sites) {
      if (site.name == name) return site;
    }
    return {};
  }

  std::shared_ptr<const Layout> layout = std::make_shared<Layout>(*Layout::Of(TestModel()));
  std::atomic<int> readers = 0;
  std::atomic<bool> readers_block = false;  // Each then holds one of the threads that read sockets.
  std::atomic<int> wakes = 0;
  std::function<Status(const Layout&)> fits;  // From the next Restart on.

 private:
  RegionalStripe& Stripe(StripeId stripe) { return worker(stripe).vectors(); }

  std::filesystem::path folder_ =
      std::filesystem::path(testing::TempDir()) / ("region-" + std::to_string(RandomNonce()));
  TestAuthority authority_;
  ClusterConfig config_;
  std::vector<std::string> addresses_;
  std::vector<std::shared_ptr<KeptRounds>> kept_;
  std::uint64_t nonce_ = 0;
  std::optional<asio::thread_pool> link_;  // Carries all orders and reports.
  std::unique_ptr<SiteService> head_;
  std::deque<StripeService> stripes_;
};

// For tests that must hold with any number of stripes.
class WithStripes : public testing::TestWithParam<std::uint32_t> {
 protected:
  static TestHub MakeHub(int bits = 32) { return TestHub(bits, 20s, GetParam()); }
};

// One rank of a site on the real client. Each step adds the same amount to every value.
class TestSite {
 public:
  struct Update {
    std::uint64_t steps = 0;
    std::uint64_t tokens = 0;
  };
  struct Record {
    std::map<std::uint64_t, Update> updates;
    std::vector<Receipt> receipts;
    std::vector<Fate> fates;
    std::vector<Version> versions;
    std::vector<std::string> members;
    std::uint64_t hub_nonce = 0;
  };

  TestSite(TestHub& hub, const std::string& name, float value = 0, std::uint32_t rank = 0,
           std::uint32_t ranks = 1, const std::vector<TensorSpec>& model = TestModel())
      : options{.hub = hub.Credential("oslo", name), .name = name, .rank = rank, .ranks = ranks} {
    for (const TensorSpec& spec : model) {
      std::uint64_t count = 1;
      for (const std::uint64_t extent : spec.shape) count *= extent;
      const std::uint64_t first = count * rank / ranks;
      auto& part = values.emplace_back(count * (rank + 1) / ranks - first, value);
      options.tensors.push_back({spec, part.data(), first, part.size()});
    }
    options.events.interrupted = [this] { return cancelled_.load(); };
    options.memory = TensorMemory::kWeights;
    options.events.on_update = [this](auto update, auto first, auto last, auto tokens) {
      const std::scoped_lock lock(mutex_);
      record_.updates[update] = {last - first + 1, tokens};
    };
    options.events.on_receipt = [this](const Receipt& receipt) {
      const std::scoped_lock lock(mutex_);
      record_.receipts.push_back(receipt);
    };
    options.events.on_fate = [this](const Fate& fate) {
      const std::scoped_lock lock(mutex_);
      record_.fates.push_back(fate);
    };
    options.events.on_model = [this](const Version& version, auto nonce, auto, auto& members) {
      const std::scoped_lock lock(mutex_);
      record_.versions.push_back(version);
      record_.members = members;
      record_.hub_nonce = nonce;
    };
  }
  ~TestSite() { cancelled_ = true; }

  void StartJoin() {
    joining_ = std::async(std::launch::async, [this] { return Site::Join(options); });
  }
  Status FinishJoin() {
    if (joining_.wait_for(kPatience) != std::future_status::ready) cancelled_ = true;
    auto joined = joining_.get();
    if (!joined.ok()) return joined.error();
    site = *std::move(joined);
    return site->ReportDecay({});
  }
  Status Join() {
    StartJoin();
    return FinishJoin();
  }

  [[nodiscard]] std::future<Status> StartLeave() const {
    return std::async(std::launch::async, [this] { return site->Leave(kPatienceToLeave); });
  }

  void Step(float change = 0, std::uint64_t tokens = 10) { Step(change, tokens, site->Plan()); }
  void Step(float change, std::uint64_t tokens, const StepPlan& plan) {
    site->BeforeUpdate();
    for (auto& part : values) {
      for (float& value : part) value += change;
    }
    EXPECT_TRUE(site->Step(tokens, plan).ok());
  }

  [[nodiscard]] bool Holds(float expected) const {
    return std::ranges::all_of(values, [&](const auto& part) {
      return std::ranges::all_of(part, [&](float value) { return value == expected; });
    });
  }
  // The same for its parameters, which are all that a merge changes.
  [[nodiscard]] bool HasMerged(float expected) const {
    return std::ranges::all_of(options.tensors, [&](const Tensor& tensor) {
      return tensor.spec.buffer ||
             std::ranges::all_of(std::span(static_cast<const float*>(tensor.data), tensor.count),
                                 [&](float value) { return value == expected; });
    });
  }

  [[nodiscard]] Record record() const {
    const std::scoped_lock lock(mutex_);
    return record_;
  }

  // What its updates added to each value of the deltas, if each step added `change`.
  [[nodiscard]] double Contribution(double change) const {
    const Record seen = record();
    double sum = 0;
    for (const Receipt& receipt : seen.receipts) {
      sum +=
          change * receipt.share * static_cast<double>(seen.updates.at(receipt.last_update).steps);
    }
    return sum;
  }

 private:
  mutable std::mutex mutex_;
  Record record_;
  std::atomic<bool> cancelled_ = false;

 public:
  std::vector<std::vector<float>> values;
  SiteOptions options;
  std::unique_ptr<Site> site;

 private:
  std::future<Result<std::unique_ptr<Site>>> joining_;
};

// These ranks leave, and the delta with their last work is applied. Expects that they all succeed.
inline ClosedDelta LeaveAndApply(TestHub& hub, const std::vector<TestSite*>& ranks,
                                 std::vector<float>& delta) {
  std::vector<std::future<Status>> leaving;
  leaving.reserve(ranks.size());
  for (const TestSite* rank : ranks) leaving.push_back(rank->StartLeave());
  const auto has_left = [&](const TestSite* rank) {
    return hub.StatusOf(rank->options.name).reason.starts_with("it left");
  };
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::all_of(ranks, has_left) && hub->view().at_rest && hub->view().awaited != 0;
  }));
  ClosedDelta closed = hub.Seal(delta);
  EXPECT_EQ(hub->view().awaited, closed.sequence);
  hub.Judge(closed, true);
  for (std::future<Status>& each : leaving) {
    const Status left = each.get();
    EXPECT_TRUE(left.ok()) << left.error().message;
  }
  return closed;
}

// Of the two ranks of one site.
inline void StepTogether(TestSite& low, TestSite& high, float change = 0,
                         std::uint64_t tokens = 10) {
  const StepPlan one = low.site->Plan();
  const StepPlan other = high.site->Plan();
  const StepPlan plan{one.merge && other.merge, one.seal && other.seal,
                      std::max(one.refused_update, other.refused_update)};
  low.Step(change, tokens, plan);
  high.Step(change, tokens, plan);
}

}  // namespace headwater::regional
