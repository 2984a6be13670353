#include "global/head/budget_dealer.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "config/least_budget.h"
#include "global/leader/slice_plan.h"

namespace headwater {
namespace {

using Report = proto::StripeReport;

// A hub that fetches takes no part in versions meanwhile, so its other stripes need little.
constexpr double kLentForFetching = 0.75;
// The peers of that hub lend just enough to fill its link together, and at most this much.
constexpr double kMostLentForServing = 0.5;
// Credit that a stripe had granted is used up within a round trip or two.
constexpr Duration kSettling = std::chrono::seconds(1);
constexpr Duration kPaidBack = 2 * kSettling;
constexpr double kRounding = 1e-9;
// A leader's agendas, ledger entries and reports, for each peer. Any head may come to lead.
constexpr double kUsualKbitSOfHead = 8;

}  // namespace

std::vector<UsualShare> UsualShares(const ClusterConfig& config, RegionId self,
                                    std::span<const RegionId> owners) {
  if (config.stripes == 1) return {{.share = 1}};
  const auto hubs =
      static_cast<std::uint32_t>(std::ranges::count(config.regions, false, &RegionConfig::removed));
  const double budget_mbit_s =
      std::max(config.regions[self].budget_mbit_s, LeastBudgetMbitS(hubs - 1, config.stripes));
  const double of_kbit = (hubs - 1) / (1000 * budget_mbit_s);
  const double of_head = kUsualKbitSOfHead * of_kbit;
  const std::vector<double> loads = LoadsOfStripes(owners, self, hubs, config.stripes);
  const double of_load = (1 - of_head) / std::reduce(loads.begin(), loads.end());
  std::vector<UsualShare> shares;
  double free = 1;
  double wanted = kRounding;
  for (const double load : loads) {
    const bool is_head = shares.empty();
    const double least = (is_head ? kLeastKbitSOfHead : kLeastKbitSOfWorker) * of_kbit;
    shares.push_back({least, std::max(0.0, load * of_load + (is_head ? of_head : 0) - least)});
    free -= least;
    wanted += shares.back().spare;
  }
  for (auto& [share, spare] : shares) {
    spare *= std::max(0.0, free) / wanted;
    share += spare;
  }
  return shares;
}

BudgetDealer::BudgetDealer(std::uint32_t stripes) : stripes_(stripes) {
  for (Account& stripe : stripes_) {
    stripe.ceiling = stripe.usual = 1.0 / stripes;
    stripe.order.set_share(stripe.ceiling);
  }
}

void BudgetDealer::Take(std::uint32_t stripe, const Report& report, Instant now) {
  Account& account = stripes_.at(stripe);
  account.backlog = report.backlog();
  account.bytes_per_s = report.bytes_per_s();
  if (report.share_serial() == account.order.serial()) {
    account.settles_at = std::min(account.settles_at, now + kSettling);
  }
}

void BudgetDealer::Advance(std::span<const UsualShare> usual, std::uint32_t peers, Instant now) {
  double free = 1;
  for (Account& stripe : stripes_) {
    if (now >= stripe.settles_at) stripe.ceiling = stripe.order.share();
    free -= stripe.ceiling;
    // Just after an order, the rate may still be that of the share before.
    if (now >= stripe.settles_at || stripe.link_bytes_per_s == 0) {
      stripe.link_bytes_per_s = stripe.bytes_per_s / stripe.usual;
    }
  }
  HW_CHECK(free > -kRounding);
  const std::vector<double> wanted = Wanted(usual, peers);
  if (!std::ranges::equal(wanted, usual, {}, {}, &UsualShare::share) &&
      std::ranges::count(stripes_, Report::FETCHING, &Account::backlog) > 0) {
    lent_until_ = now + kPaidBack;
  }
  for (std::size_t index = 0; index < stripes_.size(); ++index) {
    Account& stripe = stripes_[index];
    const bool fits = wanted[index] <= stripe.ceiling + free + kRounding / 2;
    if (!fits || wanted[index] == stripe.order.share()) continue;
    free -= std::max(0.0, wanted[index] - stripe.ceiling);
    stripe.ceiling = std::max(stripe.ceiling, wanted[index]);
    stripe.usual = usual[index].share;
    stripe.order.set_share(wanted[index]);
    stripe.order.set_serial(stripe.order.serial() + 1);
    stripe.settles_at = Instant::max();
  }
}

double BudgetDealer::bytes_per_s(Instant now) const {
  if (now >= lent_until_) {
    return std::ranges::min_element(stripes_, {}, &Account::link_bytes_per_s)->link_bytes_per_s;
  }
  double sum = 0;
  for (const Account& stripe : stripes_) sum += stripe.bytes_per_s;
  return sum;
}

std::vector<double> BudgetDealer::Wanted(std::span<const UsualShare> usual,
                                         std::uint32_t peers) const {
  const auto count = static_cast<double>(stripes_.size());
  // Fetching comes before serving.
  const Report::Backlog worst = std::ranges::max(stripes_, {}, &Account::backlog).backlog;
  const auto borrowers =
      static_cast<double>(std::ranges::count(stripes_, worst, &Account::backlog));
  double lent = worst == Report::FETCHING
                    ? kLentForFetching
                    : std::min(kMostLentForServing, 1.0 / std::max(1U, peers));
  if (borrowers == count) lent = 0;
  double pool = 0;
  for (const UsualShare& each : usual) pool += lent * each.spare;
  std::vector<double> shares;
  for (const Account& stripe : stripes_) {
    const auto [share, spare] = usual[shares.size()];
    shares.push_back(share - lent * spare + (stripe.backlog == worst ? pool / borrowers : 0));
  }
  return shares;
}

}  // namespace headwater
