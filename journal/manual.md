# The manual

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

## The rewrite for 0.3.0

The budget of words was a wrong guess. Each new fact was squeezed into an existing sentence, and nouns gave way to pronouns, until only the authors
could parse the pages. A review counted 80 pronouns in 1,000 words, against 19 to 26 in the manuals of TigerBeetle, FoundationDB, LevelDB and torchft.

The README and seven pages for users were written anew, with no limit on words: the purpose, then the rule, then an example.

| Question | Options | Kept |
|---|---|---|
| Rare cases | Cut them; give them headings | Headings. Most were limits or promises that still hold, and a reader can skip a heading |
| Training | A long page; a page for each topic | A page for each topic, behind a first page on joining and leaving |
| Failures | A table of what happens; procedures | Procedures, found by symptom. The table seldom said what to do |
| The tutorial's test | A copy of the commands; the page itself | The page. The test skips the install, replaces the ports, and waits for the evaluator's last line |

### Figures

The counts leave out code blocks and links' targets, and take inline code as a word. The pronouns are it, its, itself, that, this, these, those, one, ones,
they, them, their, theirs and which. The list also catches "that" as a conjunction and "one" as a number. The other projects' manuals were not counted again with this list.
"Before" is commit 2472dfd7.

| | Rewritten pages, before | After | Whole manual, before | After |
|---|---|---|---|---|
| Words | 15,979 | 19,411 | 32,948 | 36,874 |
| Pronouns in 1,000 words | 82 | 37 | 79 | 55 |
| Words for each heading | 207 | 81 | 199 | 112 |
| Table cells of over 30 words | 10 | 0 | 22 | 12 |

The tutorial's test took 34 to 40 s in six runs, two at once on three cores of a busy machine. The export's loss was 1.64 to 1.72, from 5.6.
The first draft asked for more rows than the text has, and so trained on the held-out rows too. The test's count of samples showed the mistake.

### A first reading

A model that had read no source followed the tutorial, on a ready build of commit 6260e40c. On that idle run it then tried the commands for caps, quarantines, a rewind, `verify`,
a backup to a folder, and a new run from the backup. The tutorial passed, with a loss of 1.716. The install, buckets and the procedures for dead machines were not tried.

| What stopped the reader | Mend |
|---|---|
| The evaluator said that the run had no version 0, though the tutorial said that the weights become version 0 | The tutorial says that a site must join first |
| `quarantine --site` refused a site with no work in the ledger | The page says which names it takes |
| Right after a region's quarantine, `status` of the idle run didn't name the quarantine | None. The page sends readers to `members` |
| The runbook's `history --region` lacked the folder and the region | Whole commands |
| "Halvard's", "target", "the operator's folder", "neighbour" and "flipped" came without a definition | Defined or replaced |

A comparison of the guarantees with those of commit b81419c found two slips. P2 seemed to cover a site's steps from before a refused update.
P7 no longer said who the replicas are, and held a limit that belongs to P1.

### What is left

The pronouns are still well above the review's mark. The design and the reference got headings, lists and nouns, but no rewrite. The other internals and the benchmarks are as they were.

## A second pass

A second pass over the feature pages, the guarantees and the reference took pronouns from 55 to 43 in 1,000 words, and table cells of over 30 words from 12 to 6. The manual now calls a hub that votes a voter. Most of the internals were not rewritten, and no newcomer has followed the new pages.
