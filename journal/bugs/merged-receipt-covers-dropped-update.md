# A dropped update was also reported as applied

**Found by** an independent test of the clients.

**How it showed.** A cut-off hub held receipts back for over 1,024 rounds, early in which one rank restarted. The dropped update got `refused_closed`, and later `applied` as a part of a range.

**Cause.** `ReceiptBook::Trim` merged neighbouring receipts whose numbers weren't consecutive.

**Fix.** It merges only consecutive ones. If there are none it now keeps them all, where it used to drop a receipt that hadn't been sent.

**Test.** `ReceiptBook.CoversNoUpdateThatItNeverHad`.

**Cost.** A hub without an incarnation keeps one entry for each gap.
