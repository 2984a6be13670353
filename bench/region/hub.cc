// The stripes' processes. They have one version, and no global tier.
#include <sys/resource.h>

#include <latch>
#include <thread>

#include "base/try.h"
#include "bench.h"
#include "link.h"
#include "proto/site.pb.h"
#include "region/site_service.h"

namespace headwater::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 10ms;
constexpr Duration kDialFor = 120s;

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
    io_.stop();
    thread_.join();
  }

  Status RunHead() {
    std::latch linked(options_.stripes - 1);
    auto listener = Listener::Open(io_, tls_, options_.link_address(), [&](auto channel) {
      const asio::any_io_executor executor = channel->executor();
      asio::co_spawn(executor, Greet(std::move(channel), linked), asio::detached);
    });
    HW_TRY(listener);
    listener_ = *std::move(listener);
    linked.wait();
    SiteService::Options service{
        .listen_address = options_.site_address(0),
        .send = [this](StripeId to, std::string message) { links_[to]->Send(std::move(message)); }};
    for (StripeId stripe = 0; stripe < options_.stripes; ++stripe) {
      service.stripe_addresses.push_back(options_.site_address(stripe));
    }
    auto head = SiteService::Start(config_, 0, tls_, std::move(service));
    HW_TRY(head);
    head_ = *std::move(head);
    for (StripeId stripe = 1; stripe < options_.stripes; ++stripe) {
      links_[stripe]->Receive(std::bind_front(&SiteService::OnStripeMessage, head_.get(), stripe),
                              [] {});
    }
    head_->Grant(1);
    head_->Hold();
    FillModel(head_->stripe(), 0);
    head_->Adopted(layout_, {}, {});
    head_->Release();
    return Measure(options_, *head_);
  }

  Status RunWorker(StripeId stripe) {
    auto worker = StripeService::Start(
        config_, 0, tls_, {stripe, options_.site_address(stripe), [this](std::string message) {
                             links_[0]->Send(std::move(message));
                           }});
    HW_TRY(worker);
    worker_ = *std::move(worker);
    FillModel(*worker_, stripe);
    if (!asio::co_spawn(io_, Dial(stripe), asio::use_future).get()) {
      return Error{ErrorCode::kUnavailable, "no head answered at " + options_.link_address()};
    }
    std::latch ended(1);
    links_[0]->Receive(std::bind_front(&StripeService::OnHeadMessage, worker_.get()),
                       [&] { ended.count_down(); });
    ended.wait();
    return {};
  }

 private:
  void FillModel(RegionalStripe& stripe, StripeId index) const {
    stripe.Reset(layout_);
    stripe.Edit(TilesOf(layout_->Stripe(index, options_.stripes)),
                [](const Tile& /*tile*/, auto /*progress*/, std::span<float> model) {
                  std::ranges::fill(model, 1.0F);
                });
  }

  asio::awaitable<void> Greet(std::shared_ptr<Channel> channel, std::latch& linked) {
    proto::Attach hello;
    Bytes body;
    const Status read = co_await channel->Read(hello, body);
    if (!read.ok()) co_return;
    links_.at(hello.stripe()).emplace(std::move(channel));
    linked.count_down();
  }

  asio::awaitable<bool> Dial(StripeId stripe) {
    proto::Attach hello;
    hello.set_stripe(stripe);
    for (const Instant end = Clock::now() + kDialFor; Clock::now() < end;) {
      auto channel = co_await Channel::Dial(tls_, options_.link_address(), 3s);
      if (channel.ok()) {
        links_[0].emplace(*channel);
        const Status written = co_await (*channel)->Write(hello, {});
        co_return written.ok();
      }
      std::this_thread::sleep_for(100ms);
    }
    co_return false;
  }

  const Options& options_;
  TlsContext tls_;
  ClusterConfig config_{.run = "bench", .regions = {{.name = "here"}}, .stripes = options_.stripes};
  std::shared_ptr<const Layout> layout_ = std::make_shared<Layout>(*Layout::Of(options_.model()));
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io_.get_executor()};
  std::unique_ptr<Listener> listener_;
  std::vector<std::optional<Link>> links_{options_.stripes};  // By the stripe at the other end.
  std::unique_ptr<SiteService> head_;
  std::unique_ptr<StripeService> worker_;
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
