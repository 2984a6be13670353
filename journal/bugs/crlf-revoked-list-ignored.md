# A list of revocations with CRLF line ends was ignored

**Found by** an independent test of the operator's tools.

**How it showed.** A site with such a copy joined a revoked hub. In the operator's folder, the commands blamed the signature.

**Cause.** Lines were split at line feeds only, so the signature had a carriage return in it.

**Fix.** Blanks around a line, and a byte-order mark, are dropped.

**Test.** `TrustTest.AListReadsTheSameAsAnEditorMaySaveIt`.

A site also ignored a copy that was damaged or unreadable. It now dials no hub until that is put right, and names the file:
`TrustTest.ASiteWhoseCopyOfTheListIsDamagedDialsNobodyAndSaysWhy`.
