# A manual of twelve pages

## The problem

The manual had grown to 36 pages and 44,000 words. Each feature had its own page, with its rules in tables and its figures at the end,
measured on whichever commit built it. A review found terms used before they were defined, four copies of the quick start, and
five places that explained a lost disk.

## Choices

| Question | Options | Kept |
|---|---|---|
| How to divide it | By part of the system, as before; by reader and task | By reader. An operator's page now has everything that an operator does, and nothing else |
| Options of commands, C++ calls and alerts | Repeat them in tables; point to `--help`, the headers and `alerts.yml` | Point. Those texts can't fall behind the code. Metrics stay listed, since a test compares that list with a hub's |
| The lab's, the simulator's and the audit's pages | Cut them to the budget; move them beside their code | Moved nearly whole. They are 9,000 words that only a contributor needs, and are not counted as the manual |
| Old figures | Delete; measure all again; keep apart | [Kept apart](earlier-figures.md), with their methods. Some took hours or a thousand machines |
| Today's figures | A file of results with a renderer for each table; a page of commands and their output | The second. `bench/run figures` reruns each command, so the method can't differ from the figure. The price is that a benchmark's output must be fit to read |

The result had 13,800 words on its first day. Within ninety minutes, changes of behaviour had added about 700.
A test now checks every link, since moving the pages broke dozens.

The page of figures is not yet wholly generated. The run of 13B values needs hundreds of machines, and the rivals' runs take hours, so those are recorded.

## Which commits the figures are of

The main job's table is of `c769953`, and the same command ran in parts on another machine, from whose reports the table was printed. The runs with faults
are of `f1f8121`, ended by 135 s, and that commit took 111 s without faults on seed 1. The weak regions are of `f8f1add`, the hub's and the loop's costs of `4d81cdf`, the comparison of `03e7829` and the run with a limited LAN of `304770a`. Later commits mended
faults, and were not meant to change a calm run.
