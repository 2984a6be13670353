#include "hub/machines/scout.h"

#include <algorithm>

#include "net/coroutines.h"

namespace headwater {

Scout::Scout(asio::io_context& io, std::shared_ptr<const LiveConfig> live, RegionId region,
             MachineId self, TlsContext tls, OnOutcome on_outcome,
             std::function<void()> on_head_works)
    : io_(io),
      live_(std::move(live)),
      config_(live_->get()),
      region_(region),
      self_(self),
      tls_(std::move(tls)),
      on_outcome_(std::move(on_outcome)),
      on_head_works_(std::move(on_head_works)),
      peers_(config_->replicas()) {
  const std::size_t majority = peers_.size() / 2 + 1;
  std::erase(peers_, region_);
  needed_ = std::min(majority, peers_.size());
}

void Scout::Search(StripeId stripe) {
  if (searching_ > 0 || Clock::now() < search_at_) return;
  searching_ = peers_.size();
  reached_ = 0;
  config_ = live_->get();
  const auto greeter = std::make_shared<Greeter>(*config_, region_, MeshPlace{stripe, self_}, tls_);
  for (const RegionId peer : peers_) Spawn(io_.get_executor(), SearchRegion(greeter, peer, stripe));
}

asio::awaitable<void> Scout::SearchRegion(std::shared_ptr<Greeter> greeter, RegionId peer,
                                          StripeId stripe) {
  const std::vector<MachineId> order =
      SearchOrder(stripe, config_->stripes, config_->regions[peer].machines.size());
  for (const MachineId machine : order) {
    if (reached_ >= needed_) break;
    // It says no hello of its own, so the other hub takes it for nothing.
    const Result<Greeted> greeted = co_await greeter->Dial(peer, machine, nullptr);
    if (!greeted.ok()) continue;
    if (greeted->hello.head_works()) on_head_works_();
    if (++reached_ == needed_) on_outcome_(stripe, true);
    break;
  }
  if (--searching_ > 0) co_return;
  if (reached_ < needed_) on_outcome_(stripe, false);
  search_at_ = Clock::now() + config_->takeover / 2;
}

}  // namespace headwater
