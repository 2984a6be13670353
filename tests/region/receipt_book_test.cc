#include "region/head/receipt_book.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/convert.h"

namespace headwater::regional {
namespace {

constexpr std::uint64_t kSession = 9;
const Applicant kRank{.name = "oslo-1", .session = kSession};

std::vector<proto::Receipt> TakeReceipts(ReceiptBook& book) {
  std::vector<proto::Receipt> receipts;
  for (const proto::ToSite& message : book.TakeDue(kRank, {}, /*has_peers=*/true)) {
    if (message.has_receipt()) receipts.push_back(message.receipt());
  }
  return receipts;
}

void Settle(ReceiptBook& book, std::uint64_t update, const std::string& refusal = "") {
  book.Settle({.sources = {{kSession, update}}, .refusal = refusal, .sequence = 1}, 10 * update);
}

TEST(ReceiptBook, HoldsReceiptsButNotRefusalsBackUntilTheGrant) {
  ReceiptBook book(3);
  book.Connect(kRank);
  Settle(book, 1);
  Settle(book, 2, "huge");
  auto due = TakeReceipts(book);
  ASSERT_EQ(due.size(), 1);
  EXPECT_EQ(due[0].refusal(), "huge");
  EXPECT_EQ(book.SettledBy(kSession, 19), 1);
  book.Grant(5);
  due = TakeReceipts(book);
  ASSERT_EQ(due.size(), 1);
  EXPECT_EQ(due[0].delta().ShortDebugString(), "region: 3 incarnation: 5 sequence: 1");
  EXPECT_TRUE(TakeReceipts(book).empty());
}

TEST(ReceiptBook, CoversEveryUpdateOfALongWaitInBoundedMemory) {
  ReceiptBook book(0);
  book.Connect(kRank);
  for (std::uint64_t update = 1; update <= 5000; ++update) Settle(book, update);
  book.Grant(1);
  const auto due = TakeReceipts(book);
  EXPECT_LE(due.size(), 1024);
  std::uint64_t covered = 0;
  for (const proto::Receipt& receipt : due) {
    ASSERT_EQ(receipt.first_update(), covered + 1);
    covered = receipt.last_update();
  }
  EXPECT_EQ(covered, 5000);
}

TEST(ReceiptBook, CoversNoUpdateThatItNeverHad) {
  ReceiptBook book(0);
  book.Connect(kRank);
  for (std::uint64_t update = 1; update <= 5000; ++update) {
    if (update % 3 != 0) Settle(book, update);
  }
  book.Grant(1);
  std::uint64_t covered = 0;
  for (const proto::Receipt& receipt : TakeReceipts(book)) {
    for (std::uint64_t update = receipt.first_update(); update <= receipt.last_update(); ++update) {
      ASSERT_NE(update % 3, 0);
      ++covered;
    }
  }
  EXPECT_EQ(covered, 5000 - 5000 / 3);
}

std::string TakePast(ReceiptBook& book, const Applicant& rank, const Books& books = {},
                     bool has_peers = true) {
  const std::vector<proto::ToSite> due = book.TakeDue(rank, books, has_peers);
  const auto found = std::ranges::find_if(due, &proto::ToSite::has_past);
  if (found == due.end()) return "nothing";
  return std::to_string(found->past().updates_size()) + (found->past().complete() ? "" : " so far");
}

TEST(ReceiptBook, TellsASessionThatItForgotItsPastOnlyOnceItsUpdateIsJudged) {
  ReceiptBook book(0);
  book.Grant(1);
  book.Connect(kRank);
  book.Taken({.site = kRank.name, .sources = {{kSession, 1}}});
  book.Settle({.site = kRank.name, .sources = {{kSession, 1}}, .sequence = 1}, 1);
  book.Disconnect(kSession);
  for (std::uint64_t session = 100; session < 5000; ++session) {
    book.Connect({.session = session});
    book.Disconnect(session);
  }
  Applicant back = kRank;
  (*back.unanswered.mutable_first_updates())[kSession] = 1;
  ASSERT_FALSE(book.Connect(back));
  EXPECT_EQ(TakePast(book, back), "nothing");

  TallyWriter tally;
  tally.Add({kRank.name, kSession}, 1, 30, 3);
  proto::Judgement judgement;
  *judgement.mutable_delta() = ToProto(DeltaId{0, 1, 1});
  *judgement.mutable_tally() = tally.Close();
  Books books;
  books.Take(judgement);
  EXPECT_EQ(TakePast(book, back, books), "1");
}

TEST(ReceiptBook, CallsNothingLostWhileAnotherHeadMayStillHandItIn) {
  ReceiptBook book(0);
  book.Grant(4);
  Applicant back = kRank;
  back.unanswered.set_incarnation(5);
  back.unanswered.set_void_from(50);
  book.Connect(back);
  EXPECT_EQ(TakePast(book, back), "0 so far");
  book.Judged(49);
  EXPECT_EQ(TakePast(book, back), "nothing");
  book.Judged(50);
  EXPECT_EQ(TakePast(book, back), "0");
  EXPECT_EQ(TakePast(book, back), "nothing");
}

TEST(ReceiptBook, NorWhileARankIsMissingThatMayHaveHeardOfARefusal) {
  ReceiptBook book(0);
  book.Grant(2);
  book.Connect(kRank);
  EXPECT_EQ(TakePast(book, kRank, {}, /*has_peers=*/false), "0 so far");
  EXPECT_EQ(TakePast(book, kRank), "0");
}

TEST(ReceiptBook, PromisesTheIncarnationAfterTheHighestThatItHasHeardOf) {
  ReceiptBook book(0);
  book.NoteIncarnation(2);
  book.Connect({.session = kSession, .incarnation = 3});
  EXPECT_EQ(book.Promise(), 4);
  book.NoteIncarnation(5);
  EXPECT_EQ(book.Promise(), 4);
  book.Grant(6);
  EXPECT_EQ(book.Promise(), 6);
  EXPECT_EQ(book.promised(), 4);
}

TEST(ReceiptBook, ForgetsASessionOnlyAfterThousandsOfOthers) {
  ReceiptBook book(0);
  const auto visit = [&](std::uint64_t session) {
    const bool known = book.Connect({.session = session});
    book.Disconnect(session);
    return known;
  };
  for (std::uint64_t session = 1; session <= 5000; ++session) ASSERT_FALSE(visit(session));
  EXPECT_TRUE(visit(1000));
  EXPECT_FALSE(visit(1));
}

TEST(ReceiptBook, TellsThePastToASiteThatAlwaysHasAnUpdateInFlight) {
  ReceiptBook book(0);
  book.Connect(kRank);
  book.Taken({.site = kRank.name, .sources = {{kSession, 1}}});
  book.Grant(1);
  const std::vector<proto::ToSite> due = book.TakeDue(kRank, {}, /*has_peers=*/true);
  EXPECT_TRUE(std::ranges::any_of(due, &proto::ToSite::has_past));
}

TEST(ReceiptBook, TellsNoPastWhileAnUpdateFromBeforeTheHelloIsUnsettled) {
  ReceiptBook book(0);
  book.Grant(1);
  book.Connect(kRank);
  book.Taken({.site = kRank.name, .sources = {{kSession, 1}}});
  book.Disconnect(kSession);
  book.Connect(kRank);
  const auto tells_past = [&] {
    return std::ranges::any_of(book.TakeDue(kRank, {}, /*has_peers=*/true),
                               &proto::ToSite::has_past);
  };
  EXPECT_FALSE(tells_past());
  book.Settle({.site = kRank.name, .sources = {{kSession, 1}}, .refusal = "huge"}, 1);
  EXPECT_TRUE(tells_past());
}

}  // namespace
}  // namespace headwater::regional
