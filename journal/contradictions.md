# Where the documents of 0.3.0 contradicted each other

A review of the promises listed 28 such places. The rule was to make the stronger statement hold, and to change only the words where they were plainly a slip.

## The stronger statement now holds

| Statement | What made it hold |
|---|---|
| A done pass has every sample that the operator hasn't barred | A skipped batch fails, and its pass isn't done |

## The stronger statement doesn't hold, and the README lists the bug

The page now links to the known issue, and promises no less than before.

| Statement | What is left |
|---|---|
| The closing version cancels the last noise | [Some stays](bugs/dither-noise-stays.md) |
| No step waits for a cut to heal | A site waits at the end of the last pass, and for 15 s at a hub with no samples |
| A replaced machine returns as a spare | [A head can take its stripe back](bugs/returning-head-drops-rounds.md) |
| Hubs quarantine a wrong sign | [They miss some](sign-trials.md) |
| An acknowledged version is never lost | [A wrong `vouch`](bugs/old-disk-passes-for-current.md), or too many failed disks |
| Versions go on when machines fail every few seconds | [Not always](bugs/restarts-stop-versions.md). That sentence is in the changelog of an old release, and stays |
| A takeover needs nothing from the WAN | It was meant of the checkpoint. A vote needs the other voters, and [a copy may be missing](bugs/spare-on-a-thin-link.md) |

## One promise is narrower

No version has NaN or Inf, but now only in a parameter. A buffer keeps the infinities that its loop gave it, as a mask needs, and 0.3.0 did the same.

## Slips in the words

| Place | What the words now say |
|---|---|
| No other site gets these samples | Unless this site's work is lost |
| 32 or 100 pins | They are two limits |
| A hold lasts until `close` | Or until its reader is silent for 30 s |
| The loss is 0.2% to 4% higher | The README has the mixture's 4.7% too |
| Work up to age S counts in full | Unless it shares a delta with older work |
| P6 names no time | The guarantee gives the lab's limit of 20 s for a round |
| How long a stop waits | An hour, in the command's help too |
| The chart's five voters | `leastVoters`, which counts the file's voters |
| A backup before an upgrade | An export, before 0.3.0 |
| When `Step` fails | Also after a misuse of `BeforeUpdate` |
| What the two errors mean | Also a dropped step, and lost work |
| Which optimizers need `decay` | Those that the manual doesn't list |
| Which machines a client lists | All |
| `refused_closed` | Also after a shift |
| The size of a ledger entry | Both figures stand together. The larger is from a run of 12 stripes |
| What the operator may do | Every command that changes the run |
| A new set needs a majority | Of the voters |

## No change

- The lab checks P7 only through one relay, and P5 within T plus 1 s. It checks less than is promised, and says so. The simulator has longer chains, and the audit allows P5 no slack.
- `wan_bits` begins at 0.5, and older files' 0.25 counts as that. The 0.9 bits are the least that the leader chooses by itself.
