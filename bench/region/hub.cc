// The stripes' processes. They have one version, and no global tier.
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "base/check.h"
#include "base/try.h"
#include "bench.h"
#include "hub/machines/peer_link.h"
#include "region/site_service.h"
#include "region/stripe_service.h"

namespace headwater::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 10ms;
constexpr Duration kDialFor = 120s;

using Frame = proto::PeerFrame;

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

std::size_t CountTraining(const RegionStatus& status) {
  return static_cast<std::size_t>(std::ranges::count_if(status.sites, [](const SiteStatus& site) {
    return site.state == "training" || site.state == "slow";
  }));
}

RegionStatus AwaitRound(const SiteService& head, std::uint64_t after) {
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    RegionStatus status = head.status();
    if (status.round > after || CountTraining(status) == 0) return status;
  }
}

// Over whole rounds, once the sites have all joined and told how long their steps take.
Status Measure(const Options& options, const SiteService& head) {
  while (CountTraining(head.status()) < options.sites) std::this_thread::sleep_for(kLookEvery);
  const Instant end = Clock::now() + FromSeconds(0.9 * options.duration_s);
  std::this_thread::sleep_for(FromSeconds(0.2 * options.duration_s));
  const RegionStatus first = AwaitRound(head, head.status().round);
  const Instant start = Clock::now();
  const double cpu_before_s = CpuSeconds();
  Samples rounds;
  RegionStatus last = first;
  Instant last_at = start;
  double cpu_s = 0;
  for (RegionStatus next = AwaitRound(head, last.round);
       Clock::now() < end && next.round > last.round; next = AwaitRound(head, last.round)) {
    rounds.Add(Clock::now() - last_at);
    last = std::move(next);
    last_at = Clock::now();
    cpu_s = CpuSeconds() - cpu_before_s;
  }
  while (CountTraining(head.status()) > 0) std::this_thread::sleep_for(kLookEvery);
  if (last.round == first.round) {
    return Error{ErrorCode::kInvalid, "no whole round was measured; raise --duration-s"};
  }
  const auto count = static_cast<double>(last.round - first.round);
  const auto updates = static_cast<double>(last.updates - first.updates);
  rounds.Print("round at head");
  fmt::print("head             {} rounds, {:.3f} CPU s a round\n", count, cpu_s / count);
  fmt::print("intake           {:.1f} M values/s, {:.1f} updates a round\n",
             updates * static_cast<double>(options.values) / 1e6 / ToSeconds(last_at - start),
             updates / count);
  return {};
}

class Machine {
 public:
  Machine(const Options& options, TlsContext tls) : options_(options), tls_(std::move(tls)) {}
  ~Machine() {
    if (stripe_) stripe_->Stop();
    io_.stop();
    thread_.join();
  }

  Status RunHead() {
    std::vector<std::shared_ptr<PeerLink>> links;
    std::latch linked(options_.stripes - 1);
    auto listener = Listener::Open(io_, tls_, options_.link_address(), [&](auto channel) {
      links.push_back(PeerLink::Accept(io_, tls_, std::move(channel), kDialFor));
      linked.count_down();
    });
    HW_TRY(listener);
    listener_ = *std::move(listener);
    linked.wait();
    for (const std::shared_ptr<PeerLink>& link : links) {
      std::optional<Frame> hello;
      while (!(hello = link->Next())) std::this_thread::sleep_for(kLookEvery);
      links_.at(hello->hello().from()) = link;
    }
    HW_TRY(
        OpenStripe(0, [this](const auto& report) { HW_CHECK(head_->OnReport(0, report).ok()); }));
    SiteService::Options service{.send = [this](StripeId to, const proto::RegionOrder& order) {
      Frame frame;
      *frame.mutable_region_order() = order;
      links_[to]->Send(frame);
    }};
    for (StripeId stripe = 0; stripe < options_.stripes; ++stripe) {
      service.stripe_addresses.push_back(options_.site_address(stripe));
    }
    head_ = SiteService::Start(config_, 0, *stripe_, std::move(service));
    head_->Serve();
    for (StripeId stripe = 1; stripe < options_.stripes; ++stripe) {
      links_[stripe]->Receive([this, stripe](const Frame& frame) {
        return head_->OnReport(stripe, frame.region_report());
      });
    }
    head_->Grant(1);
    head_->Hold();
    head_->Adopted(layout_, {}, {});
    head_->Release();
    return Measure(options_, *head_);
  }

  Status RunWorker(StripeId stripe) {
    HW_TRY(OpenStripe(stripe, [this](const proto::RegionReport& report) {
      Frame frame;
      *frame.mutable_region_report() = report;
      links_[0]->Send(frame);
    }));
    stripe_->Serve();
    Frame hello;
    hello.mutable_hello()->set_from(stripe);
    for (const Instant end = Clock::now() + kDialFor; !ordered_ && Clock::now() < end;) {
      links_[0] = PeerLink::Dial(io_, tls_, options_.link_address(), kDialFor);
      links_[0]->Send(hello);
      links_[0]->Receive([this](const Frame& frame) {
        ordered_ = true;
        return stripe_->OnOrder(frame.region_order());
      });
      while (!links_[0]->ended()) std::this_thread::sleep_for(100ms);
    }
    if (ordered_) return {};
    return Error{ErrorCode::kUnavailable, "no head answered at " + options_.link_address()};
  }

 private:
  Status OpenStripe(StripeId index, std::function<void(const proto::RegionReport&)> send) {
    RegionalStripe& vectors =
        stripe_.emplace(config_, 0, regional::StripeService::Options{index, std::move(send)})
            .vectors();
    vectors.Reset(layout_);
    vectors.Edit(TilesOf(layout_->Stripe(index, options_.stripes)),
                 [](const Tile& /*tile*/, auto /*progress*/, std::span<float> model) {
                   std::ranges::fill(model, 1.0F);
                 });
    return stripe_->Listen(tls_, options_.site_address(index));
  }

  const Options& options_;
  TlsContext tls_;
  ClusterConfig config_{.run = "bench", .regions = {{.name = "here"}}, .stripes = options_.stripes};
  std::shared_ptr<const Layout> layout_ = std::make_shared<Layout>(*Layout::Of(options_.model()));
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io_.get_executor()};
  std::unique_ptr<Listener> listener_;
  std::vector<std::shared_ptr<PeerLink>> links_{options_.stripes};  // By the other end's stripe.
  std::optional<regional::StripeService> stripe_;
  std::unique_ptr<SiteService> head_;
  std::atomic<bool> ordered_ = false;
  std::thread thread_{[this] { io_.run(); }};
};

}  // namespace

Status RunStripe(const Options& options, StripeId stripe) {
  const Result<Layout> layout = Layout::Of(options.model());
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(options.stripes));
  const auto credential = IssueCredential(options.authority, {"bench", Role::kHub, "here"});
  HW_TRY(credential);
  Machine machine(options, *TlsContext::FromPem(*credential));
  HW_TRY(stripe == 0 ? machine.RunHead() : machine.RunWorker(stripe));
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("stripe {:<9} {:.1f} CPU s, {} page faults, peak {} MiB, {:.1f} bytes a value\n",
             stripe, CpuSeconds(), usage.ru_minflt, usage.ru_maxrss / 1024,
             static_cast<double>(usage.ru_maxrss) * 1024 /
                 static_cast<double>(layout->StripeValues(stripe, options.stripes).count));
  return {};
}

}  // namespace headwater::bench
