#include "hub/machines/scout.h"

#include <algorithm>

#include "net/coroutines.h"

namespace headwater {

Scout::Scout(asio::io_context& io, std::shared_ptr<LiveConfig> live, RegionId region,
             MachineId self, TlsContext tls, OnOutcome on_outcome,
             std::function<void()> on_head_works)
    : io_(io),
      live_(std::move(live)),
      config_(live_->get()),
      region_(region),
      self_(self),
      tls_(std::move(tls)),
      on_outcome_(std::move(on_outcome)),
      on_head_works_(std::move(on_head_works)) {}

void Scout::Search(StripeId stripe) {
  if (searching_ > 0 || Clock::now() < search_at_) return;
  config_ = live_->get();
  const Voters voters = config_->voters();
  std::vector<RegionId> peers;
  for (RegionId id = 0; id < config_->regions.size(); ++id) {
    if (id != region_ && !config_->regions[id].removed && (voters.has(id) || fell_short_))
      peers.push_back(id);
  }
  needed_ = std::min(voters.majority(), voters.size() - (voters.has(region_) ? 1 : 0));
  searching_ = peers.size();
  reached_ = 0;
  fell_short_ = peers.size() < needed_;
  const auto greeter = std::make_shared<Greeter>(*config_, region_, MeshPlace{stripe, self_}, tls_);
  for (const RegionId peer : peers) Spawn(io_.get_executor(), SearchRegion(greeter, peer, stripe));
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
    live_->Hear({greeted->hello.voter_changes(), greeted->hello.voters()});
    if (config_->voters().has(peer) && ++reached_ == needed_) on_outcome_(stripe, true);
    break;
  }
  if (--searching_ > 0) co_return;
  fell_short_ = reached_ < needed_;
  if (fell_short_) on_outcome_(stripe, false);
  search_at_ = Clock::now() + config_->takeover / 2;
}

}  // namespace headwater
