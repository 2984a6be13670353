# A stream's last files come again if the loop has turned to another set

**Found by** an independent test of the clients' fixes.

**How it showed.** A loop took turns between a stream and an endless set, with versions 2 s apart. At the stream's end, 4 of its 20 files were trained again. The ledger listed them as repeats.

**Cause.** A file is called whole by a later update, once all updates with its rows are applied. When the data runs out, `LongBatches::OnEnding` gives up the ended files that no update will follow, or the loop would wait for them for ever.
It takes a newest step without a file to mean that none follows.

**Why it is open.** Keeping those files needs a sure sign that another update comes, and a wrong sign would hang the pass's end. No fix was tried.

**Test.** `Stalls.KnownBugAFileThatHasEndedOutlastsAStepOnAnotherSet` is expected to fail.

**Fixed in 0.5.0.** Any step with tokens since the last seal is that sure sign, since its work must be sent. The test passes, as `Stalls.AFileThatHasEndedOutlastsAStepOnAnotherSet`.
