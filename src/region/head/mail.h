// Tells sites what became of their updates, and keeps what `status` says of that.
#pragma once

#include "base/ids.h"
#include "region/head/receipt_book.h"
#include "region/head/region_driver.h"
#include "region/head/roster.h"
#include "region/head/site_log.h"
#include "region/regional_tier.h"
#include "work/books.h"

namespace headwater::regional {

class Mail {
 public:
  Mail(RegionId self, RegionDriver& driver, const Roster& roster, SiteLog& log)
      : driver_(driver), roster_(roster), log_(log), book_(self) {}

  void SetBooks(const Books& books) { books_ = books; }
  void SetProgress(const LedgerProgress& progress) { progress_ = progress; }
  void OnGranted(std::uint64_t incarnation);
  void OnJudged(const proto::Judgement& judgement);
  // The model of `round` is the first to account for this update. Send the receipts afterwards.
  void Settle(const UpdateOutcome& outcome, std::uint64_t round);

  // Whatever is due.
  void SendReceipts(const RankEntry& rank);
  void SendAllReceipts();
  // All of the site's ranks have come. Tells each what the others know of their newest update.
  void Introduce(const SiteEntry& site);

  ReceiptBook& book() { return book_; }
  [[nodiscard]] const ReceiptBook& book() const { return book_; }
  [[nodiscard]] const Books& books() const { return books_; }

 private:
  RegionDriver& driver_;
  const Roster& roster_;
  SiteLog& log_;
  ReceiptBook book_;
  Books books_;
  LedgerProgress progress_;
};

}  // namespace headwater::regional
