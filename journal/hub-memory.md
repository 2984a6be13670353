# A hub's memory

The goal was 34 bytes a value. A hub took 48, since a checkpoint, a reader and a joining site each had a whole copy.

| Copy | Options | Kept |
|---|---|---|
| A checkpoint's, 8 bytes | Stop applying while it is written; copy shards before a step changes them; rebuild them from the disk | The last. A shard comes from the model while that is at the version, and else from the last checkpoint and the steps since. The first stalls versions, and the second has the same peak behind a slow disk. Rebuilding costs at most 1.7 ns a value and version |
| A reader's, 4 bytes for each version | The same | The same source. Stripes no longer agree on a moment to copy, and a cut read resumes |
| A join's, up to 8 bytes | Keep differences for as long as a download takes; send P in portions | Portions, which the site keeps up to date with the differences. Before, a download of over six rounds began again for ever |
| What the mixer changed, to undo it | Keep it, or decode again | Decode again. It is rare |

What is left is in [the manual](earlier-figures.md#memory). The five vectors are 20 bytes. Staged updates are the largest
of the rest, and they stay: the screen judges a round's updates against each other before any is folded.

A stripe of 110M values with 3 regions and 6 cores then peaked at 36.0 to 38.0 bytes a value, or about 36 at Halvard's size, so the
goal was missed. The fifth bit of updates costs 1.5 of that, and saves 3% of the steps. `MALLOC_ARENA_MAX=1` made no
clear difference.


## The allocator

The guess about arenas looked at the wrong setting. With a checkpoint every two versions, a stripe of 250M values settled at
34.5 bytes a value and then crept up to 39.2. After its first large `free`, glibc stops mapping such buffers, and each thread's heap keeps its
own peak. With the threshold fixed at 1 MiB, the same run peaked at 34.9, with 3 regions. Its cost in page faults was not isolated.

Then a fold's scratch was [halved](data-path.md#second-pass-instructions-and-trips-to-memory). On an idle Zen 3,
`bench/run stripe --values 200e6 --regions 8 --round-s 1 --cores 8` peaked at **33.7** in one run, which meets the goal. That run was too
short for a checkpoint, and no site joined late, which adds up to 0.5. The floor is 16, and the vectors and codes that we keep come to about 32.
With one region, which owns every residual, 500M values on 16 cores took 37.9.
