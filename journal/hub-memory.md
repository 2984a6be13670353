# A hub's memory

The goal was 34 bytes a value. A hub took 48, since a checkpoint, a reader and a joining site each had a whole copy.

| Copy | Options | Kept |
|---|---|---|
| A checkpoint's, 8 bytes | Stop applying while it is written; copy shards before a step changes them; rebuild them from the disk | The last. A shard comes from the model while that is at the version, and else from the last checkpoint and the steps since. The first stalls versions, and the second has the same peak behind a slow disk. Rebuilding costs at most 1.7 ns a value and version |
| A reader's, 4 bytes for each version | The same | The same source. Stripes no longer agree on a moment to copy, and a cut read resumes |
| A join's, up to 8 bytes | Keep differences for as long as a download takes; send P in portions | Portions, which the site keeps up to date with the differences. Before, a download of over six rounds began again for ever |
| What the mixer changed, to undo it | Keep it, or decode again | Decode again. It is rare |

What is left is in [the manual](../docs/sizing.md#memory). The five vectors are 20 bytes. Staged updates are the largest
of the rest, and they stay: the screen judges a round's updates against each other before any is folded.
