#include "hub/copies/borrower.h"

#include <spdlog/spdlog.h>

#include <list>

#include "hub/copies/loan.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 100ms;
constexpr Duration kDiskPoll = 2ms;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 5min;

class Borrower {
 public:
  Borrower(std::stop_token stop, StripeId stripe, const OnStripe& on_stripe, Peers& peers)
      : stop_(std::move(stop)), stripe_(stripe), on_stripe_(on_stripe), peers_(peers) {}

  // It asks at once when it starts or hears a new machine. Otherwise only a lack that lasts is
  // worth the question, since a keeper has nothing that this stripe hasn't had.
  void Run() {
    std::vector<MachineId> asked;
    Duration rest = kShortestRest;
    for (Instant due; Rest(stop_, kPoll);) {
      if (Ask([](Stripe& stripe) { return stripe.lacks_payloads(); }).value_or(false)) {
        const std::vector<MachineId> lenders = peers_.lenders();
        const bool same = std::exchange(asked, lenders) == lenders;
        if (same && Clock::now() < due) continue;
        rest = AskAll(lenders) || !same ? kShortestRest : std::min(2 * rest, kLongestRest);
      } else {
        rest = kShortestRest;
      }
      due = Clock::now() + rest;
    }
  }

 private:
  struct Lender {
    MachineId machine = 0;
    std::unique_ptr<Loan> loan;
    std::optional<std::vector<OfferedPayload>> offers;
    std::uint64_t newest = 0;
  };

  template <typename Question>
  std::optional<std::invoke_result_t<Question, Stripe&>> Ask(Question question) {
    const auto answer = std::make_shared<std::invoke_result_t<Question, Stripe&>>();
    if (!on_stripe_([answer, question](Stripe& stripe) { *answer = question(stripe); }))
      return std::nullopt;
    return std::move(*answer);
  }

  // Returns whether it got anything. A machine that is slow to answer holds up no other.
  bool AskAll(const std::vector<MachineId>& machines) {
    std::list<Lender> lenders;
    proto::Loan question;
    question.set_want_stock(true);
    for (const MachineId machine : machines) {
      lenders.push_back(
          {machine, std::make_unique<Loan>(stop_, peers_.AskForLoan(machine, stripe_))});
      lenders.back().loan->Send(question);
    }
    bool got = false;
    for (const Instant end = Clock::now() + Loan::kPatience;
         !lenders.empty() && Clock::now() < end && Rest(stop_, kPoll);) {
      for (Lender& lender : lenders) Hear(lender);
      lenders.sort([](const Lender& a, const Lender& b) { return a.newest > b.newest; });
      lenders.remove_if([&](const Lender& lender) {
        if (lender.offers) got = TakeFrom(lender, *lender.offers) || got;
        return lender.offers || lender.loan->over();
      });
    }
    return got;
  }

  static void Hear(Lender& lender) {
    const std::optional<proto::Loan> answer = lender.loan->Await({});
    if (!answer) return;
    for (const OfferedPayload& offer : lender.offers.emplace(FromProto(answer->stock().offers())))
      lender.newest = std::max(lender.newest, offer.id.version);
  }

  bool TakeFrom(const Lender& lender, const std::vector<OfferedPayload>& offers) {
    std::optional<std::vector<Gap>> gaps;
    const Instant end = Clock::now() + Loan::kPatience;
    do {
      gaps = Ask([offers](Stripe& stripe) { return stripe.Borrow(offers); }).value_or(std::nullopt);
    } while (!gaps && Clock::now() < end && Rest(stop_, kPoll));
    const Instant began = Clock::now();
    std::uint64_t taken = 0;
    lender.loan->Pull(gaps.value_or(std::vector<Gap>()),
                      [&](const PayloadId& id, std::uint32_t shard, Bytes bytes) {
                        const Blob blob = MakeBlob(std::move(bytes));
                        const bool stored = Store(id.name, shard, blob);
                        if (stored) taken += blob->size();
                        return stored;
                      });
    // Until the stripe hears this, it fetches nothing that the loan should have brought.
    while (!Ask([](Stripe& stripe) { return stripe.Borrow({}); }) && Rest(stop_, kPoll)) {
    }
    if (taken == 0) return false;
    spdlog::info("took {:.1f} MB from the disk of machine {}, in {:.2f} s",
                 static_cast<double>(taken) / 1e6, lender.machine, ToSeconds(Clock::now() - began));
    return true;
  }

  bool Store(const Digest& name, std::uint32_t shard, const Blob& bytes) {
    std::optional<Borrowing::Taken> taken;
    do {
      taken = Ask([=](Stripe& stripe) { return stripe.borrowing().Take(name, shard, bytes); });
    } while (taken == Borrowing::Taken::kLater && Rest(stop_, kDiskPoll));
    return taken == Borrowing::Taken::kYes;
  }

  const std::stop_token stop_;
  const StripeId stripe_;
  const OnStripe& on_stripe_;
  Peers& peers_;
};

}  // namespace

void Borrow(const std::stop_token& stop, StripeId stripe, const OnStripe& on_stripe, Peers& peers) {
  Borrower(stop, stripe, on_stripe, peers).Run();
}

}  // namespace headwater
