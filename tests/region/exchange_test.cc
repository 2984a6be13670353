#include "region/head/exchange.h"

#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

struct Part {
  std::uint32_t rank = 0;
  std::uint64_t update = 0;
  std::uint64_t steps = 0;
};

SiteUpdate UpdateOf(const std::vector<Part>& parts) {
  SiteEntry site;
  for (const Part& part : parts) site.ranks[part.rank].hello.rank = part.rank;
  Exchange exchange(site, nullptr, false);
  for (const Part& part : parts) {
    proto::Offer offer;
    offer.set_update(part.update);
    offer.set_steps(part.steps);
    offer.set_tokens(10 * part.steps);
    exchange.Offer(site.ranks[part.rank].hello, offer);
  }
  return exchange.update();
}

TEST(Exchange, BooksWhatTheOtherRanksKnowOfIfTheFirstWasRestarted) {
  const Part restarted{.rank = 0, .update = 1, .steps = 1};
  const Part old{.rank = 1, .update = 8, .steps = 3};
  for (const SiteUpdate& update : {UpdateOf({restarted, old}), UpdateOf({old, restarted})}) {
    EXPECT_EQ(update.tokens, 30);
  }
}

}  // namespace
}  // namespace headwater::regional
