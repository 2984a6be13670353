# What users wait for beside training

`bench/run waits` times each of these on one hub of two stripes, with a site that trains meanwhile. One run each, on 4 cores of a busy machine,
so times that differ by less than a few seconds say nothing. Only the export's code differs much between the two columns.

| | 10M values, 0.2.0 | Now | 150M values, 0.2.0 | Now |
|---|---|---|---|---|
| The first site's join | 0.5 s | 1.0 s | 5.7 s | 6.4 s |
| Another site's join | 0.4 s | 0.4 s | 2.6 s | 5.3 s |
| A pin | 0.3 s | 0.3 s | 1.2 s | 5.8 s |
| An export | 1.0 s, 68 MB | 0.9 s, 24 MB | 5.7 s, 617 MB | 5.5 s, 24 MB |
| A restore | 0.7 s | 0.6 s | 4.8 s | 4.1 s |
| A drain | 0.5 s | 0.6 s | 1.6 s | 3.0 s |
| A start | 0.5 s | 0.5 s | 4.7 s | 5.2 s |

## The export

All the others are shared among a hub's stripes or a site's ranks. An export is one process, and at 13B values it held 52 GB.

| Option | Why not, or why |
|---|---|
| A scratch file of fp32 values | It needs three times the disk of a bf16 export |
| One output file at a time | Only one or two stripes would work at once, and the others may let go of the version meanwhile |
| **Each stripe's values go straight to their places in all files** | It needs one frame of memory for each stripe |

The files have no names until the version's digest has passed, and their checksums are read back. Buffers stay in memory. One that is too large
for fp16 changes the file's layout, so that rare export fetches the model twice. So does one of over 512 files.

The export's 5 minutes at 13B are not mended. They are what 52 GB take on that machine's 1.5 Gbit/s. Sending bf16 would halve them, but the version's digest is of fp32 values, so the reader could no longer check what it wrote.
