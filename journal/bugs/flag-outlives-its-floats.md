# A lost write of floats wasn't sent again, though a flag beside it was

**Found by** an independent test of [the fix for integers](integers-part-from-the-run.md). The first release has it too.

**How it showed.** A lone site filled a codebook once, and set `initted` in the same step. Its hub's machine rebooted before a version had them. The flag stayed, and the codebook went back to
zeros, at the site and in the export. So the loop never filled it again. A codebook that the loop went on to average kept only those small changes.

**Cause.** A site holds an integer until a version has it, and sends it again if it is lost. It can't hold a float so long, since it would then get no means meanwhile.

**Fix.** A site notes which update has the last write of every value. It holds a float only from its hub's restart until it knows that update's fate, and sends a lost one again.

**Wrong guess.** That sending it again would do. A restarted hub begins from a site's model, which still has the lost write, and takes a float's write for a change of that model. That change is zero,
and goes when the hub adopts a version. So the update is marked, and the region keeps such values whole until their delta is judged.

**Tests.** `test_a_codebook_that_is_filled_once_survives_a_crash_with_its_flag`, `test_a_site_that_leaves_as_its_hub_returns_sends_its_unconfirmed_writes_again`,
`Weights.ALostWriteOfFloatsIsSentAgainWithItsFlag` and the two after it.

In six runs of four sites whose hubs were killed, stopped and paused about ten times each, every site's table of floats had as many rows in the export as its table of integers. Rows were missing only
where the hub had refused an update, after which a site takes the regional model. Once a float that was added to at every step lacked 3 of 712 additions, after updates that were reported lost.

**After a long outage.** A second test killed a hub for 60 versions. The site's next update was refused as stale, which resets its buffers with its weights, so a table that the loop filled by a count of its own had a hole.
Now the receipt says that the update was only too old, the ranks' plan carries that, and such a reset keeps the unconfirmed writes and sends them again. If a buffer isn't finite, it keeps none.

Keeping all of them would erase what other sites have written since. So a write is dropped if the run's value is neither that write nor what it was written over. For a value that the loop wrote in several updates, the run's may be
one of its own. It then stays, unless other sites write that buffer, as [merges or the reset itself](stale-statistics-overwrite-the-run.md) may show.

**What failed.** The first rule dropped only floats that a merge had moved beside the site's own write. An independent test of the fix had three sites count in a few cells a step, and a stale site set those back from 23 to 8.

The tests are `test_a_table_has_no_holes_after_an_outage_that_made_its_update_stale`, the one after it, and `Weights.AResetForAge...`. The audit owes such writes too.
It also ended a fault that a test of the core found: after a stale delta and a reset, a float that was set to 5000 was rebased to 4809, as a change of a value that was then taken back.

**Cost.** For each float of a buffer, 12 bytes at a site, and 1 at a hub. An update has a new flag, which an older hub ignores. A receipt has one too, and with an older hub a stale update still resets the buffers.

**Closed** when [buffers became snapshots](../buffers-are-snapshots.md). No write is sent again, and no wide value is averaged, so the code and the tests above are gone.
