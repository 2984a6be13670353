# An upgraded run's export said that it lacked tensors which no file needs (a contract)

**Found by** an independent test of the operator's tools.

**How it showed.** The export of a Llama was whole, but the command named its RoPE table as a missing frozen tensor, and advised `strict=False`.

**Cause.** The last release's ledger doesn't tell unsaved buffers from frozen weights, and nothing else at an export does.

**Fix.** Only the text: where no tensor is marked as an unsaved buffer, it says that the list may hold such, and that a strict load settles it. The name is still listed,
so the finder's script still reports it.

**Why it stays.** An unsaved buffer and a frozen weight that the first weights lack have the same record but for the name. A guess by name would hide a weight that is missing, and a mark from a later site would be a new format.

**Test.** `test_an_export_says_when_the_tensors_that_it_lacks_may_be_unsaved_buffers`. `test_an_export_does_not_list_an_unsaved_buffer_as_missing` shows what is open, and is expected to fail
for a buffer that has no mark.

**Closed in 0.3.0 as [a contract](../contracts.md).** The manual says what that list means for an old run. The tests that were expected to fail are deleted.
