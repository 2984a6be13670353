#include "hub/machines/candidacy.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTakeover = 5s;

struct Candidate {
  void Run(Duration time) {
    for (const Instant end = now + time; now < end;) candidacy.Advance(facts, now += 100ms);
  }
  [[nodiscard]] std::uint64_t rank() const { return candidacy.standing().rank(); }

  Candidacy candidacy;
  Candidacy::Facts facts;
  Instant now;
};

class CandidacyTest : public ::testing::Test {
 protected:
  // The one with the lower rank is told so, as by the other regions.
  bool HeadLeadsAfter(Duration time) {
    for (Duration passed{}; passed < time; passed += 100ms) {
      head_.Run(100ms);
      spare_.Run(100ms);
      const auto [low, high] =
          head_.rank() < spare_.rank() ? std::tie(head_, spare_) : std::tie(spare_, head_);
      low.facts.outranked_by = Standing::OfRank(high.rank());
      low.facts.isolated = false;
      high.facts.outranked_by.reset();
    }
    return head_.rank() > spare_.rank();
  }

  Candidate head_{{1, kTakeover, Instant()},
                  {.votes = true, .disk_works = true, .claimed = 7, .granted = 7}};
  Candidate spare_{{0, kTakeover, Instant()}, {.could_vote = true, .disk_works = true}};
};

TEST_F(CandidacyTest, ASpareWithNoSitesWithdrawsAfterAWhile) {
  EXPECT_TRUE(HeadLeadsAfter(59s));
  EXPECT_FALSE(spare_.candidacy.withdraws());
  EXPECT_TRUE(HeadLeadsAfter(2s));
  EXPECT_TRUE(spare_.candidacy.withdraws());
}

TEST_F(CandidacyTest, AHeadThatHasLostItsSitesYieldsToASpareThatHasSome) {
  head_.facts.has_sites = spare_.facts.has_sites = true;
  EXPECT_TRUE(HeadLeadsAfter(1h));
  EXPECT_FALSE(spare_.candidacy.withdraws());
  head_.facts.has_sites = false;
  EXPECT_TRUE(HeadLeadsAfter(4s));
  EXPECT_FALSE(HeadLeadsAfter(2s));

  EXPECT_FALSE(HeadLeadsAfter(1h));
  EXPECT_FALSE(head_.candidacy.withdraws()) << "its disk may yet be needed";
  spare_.facts.claimed = 8;
  EXPECT_FALSE(HeadLeadsAfter(6s));
  EXPECT_TRUE(head_.candidacy.withdraws());
}

TEST_F(CandidacyTest, AHeadWhoseDiskHangsYieldsOnlyToASpareThatCanRecover) {
  head_.facts.disk_works = false;
  spare_.facts.has_sites = true;
  spare_.facts.could_vote = false;
  EXPECT_TRUE(HeadLeadsAfter(1h));
  spare_.facts.could_vote = true;
  EXPECT_FALSE(HeadLeadsAfter(1s));
}

TEST_F(CandidacyTest, ASpareThatIsNotAnsweredLeavesTheHeadAWhile) {
  spare_.facts.has_sites = spare_.facts.unanswered = true;
  EXPECT_FALSE(HeadLeadsAfter(9s));
  EXPECT_TRUE(HeadLeadsAfter(2s));
  EXPECT_TRUE(HeadLeadsAfter(55s));
  EXPECT_FALSE(HeadLeadsAfter(6s));
  spare_.facts.unanswered = false;
  EXPECT_FALSE(HeadLeadsAfter(30s));
}

TEST_F(CandidacyTest, AHeadThatWasCutOffLeavesTheSpareAWhile) {
  head_.facts.has_sites = head_.facts.isolated = true;
  EXPECT_TRUE(HeadLeadsAfter(4s));
  EXPECT_FALSE(HeadLeadsAfter(2s));
  EXPECT_FALSE(HeadLeadsAfter(50s));
  EXPECT_TRUE(HeadLeadsAfter(10s));
}

}  // namespace
}  // namespace headwater
