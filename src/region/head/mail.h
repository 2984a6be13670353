// Tells sites what became of their updates, and keeps what `status` says of that.
#pragma once

#include "base/ids.h"
#include "region/head/receipt_book.h"
#include "region/head/region_driver.h"
#include "region/head/roster.h"
#include "region/head/site_log.h"
#include "work/books.h"

namespace headwater::regional {

class Mail {
 public:
  Mail(RegionId self, RegionDriver& driver, const Roster& roster, SiteLog& log)
      : driver_(driver), roster_(roster), log_(log), book_(self) {}

  void SetBooks(const Books& books) { books_ = books; }
  // The hub has all that its books call applied in this version.
  void NoteVersion(std::uint64_t version) { held_by_ = std::max(held_by_, version); }
  void OnGranted(std::uint64_t incarnation);
  void OnJudged(const proto::Judgement& judgement);
  void SetOutlook(Outlook outlook);
  // The model of `round` is the first to account for this update. Send the receipts afterwards.
  void Settle(const UpdateOutcome& outcome, std::uint64_t round);

  // Whatever is due.
  void SendReceipts(const RankEntry& rank);
  void SendAllReceipts();

  ReceiptBook& book() { return book_; }
  [[nodiscard]] const ReceiptBook& book() const { return book_; }
  [[nodiscard]] const Books& books() const { return books_; }

 private:
  RegionDriver& driver_;
  const Roster& roster_;
  SiteLog& log_;
  ReceiptBook book_;
  Books books_;
  std::uint64_t held_by_ = 0;  // As in proto::Judged.
};

}  // namespace headwater::regional
