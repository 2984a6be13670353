#include "global/head/budget_dealer.h"

#include <algorithm>

#include "base/check.h"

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

}  // namespace

BudgetDealer::BudgetDealer(std::uint32_t stripes) : stripes_(stripes) {
  for (Account& stripe : stripes_) {
    stripe.ceiling = 1.0 / stripes;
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

void BudgetDealer::Advance(std::uint32_t peers, Instant now) {
  double free = 1;
  for (Account& stripe : stripes_) {
    if (now >= stripe.settles_at) stripe.ceiling = stripe.order.share();
    free -= stripe.ceiling;
  }
  HW_CHECK(free > -kRounding);
  const std::vector<double> wanted = Wanted(peers);
  if (std::ranges::min(wanted) != std::ranges::max(wanted) &&
      std::ranges::count(stripes_, Report::FETCHING, &Account::backlog) > 0) {
    lent_until_ = now + kPaidBack;
  }
  for (std::size_t index = 0; index < stripes_.size(); ++index) {
    Account& stripe = stripes_[index];
    const bool fits = wanted[index] <= stripe.ceiling + free + kRounding / 2;
    if (!fits || wanted[index] == stripe.order.share()) continue;
    free -= std::max(0.0, wanted[index] - stripe.ceiling);
    stripe.ceiling = std::max(stripe.ceiling, wanted[index]);
    stripe.order.set_share(wanted[index]);
    stripe.order.set_serial(stripe.order.serial() + 1);
    stripe.settles_at = Instant::max();
  }
}

double BudgetDealer::bytes_per_s(Instant now) const {
  const double slowest = std::ranges::min(stripes_, {}, &Account::bytes_per_s).bytes_per_s;
  double sum = 0;
  for (const Account& stripe : stripes_) sum += now < lent_until_ ? stripe.bytes_per_s : slowest;
  return sum;
}

std::vector<double> BudgetDealer::Wanted(std::uint32_t peers) const {
  const auto count = static_cast<double>(stripes_.size());
  // Fetching comes before serving.
  const Report::Backlog worst = std::ranges::max(stripes_, {}, &Account::backlog).backlog;
  const auto borrowers =
      static_cast<double>(std::ranges::count(stripes_, worst, &Account::backlog));
  double lent = worst == Report::FETCHING
                    ? kLentForFetching
                    : std::min(kMostLentForServing, 1.0 / std::max(1U, peers));
  if (borrowers == count) lent = 0;
  std::vector<double> shares;
  for (const Account& stripe : stripes_) {
    shares.push_back((1 - lent) / count + (stripe.backlog == worst ? lent / borrowers : 0));
  }
  return shares;
}

}  // namespace headwater
