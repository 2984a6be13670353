# Broken sites slow the stand-in (open for corrupt gradients)

**Found by** [a late check](../late-checks.md#broken-sites-in-the-main-job), in which one of three seeds of the main job took 14% longer, against a goal of 5%.

We ran a small form: three regions of eight sites, 200,000 values, and one site in each region broken from the start. There were two seeds.

| That site | Seconds to a loss of 1.95 | Quarantined |
|---|---|---|
| Absent | 47.3, 48.3 | |
| Flipped | 51.9, 50.5 | 6 of 6, within 8 versions |
| Random | 48.7, 52.8 | 5 of 6 |
| Corrupt | 53.3, 53.4 | 0 of 6 |

So the guess was right: hubs never catch the stand-in's corrupt site, [which keeps most of its agreement](../broken-members.md#results). It costs 12% here, which is its share.
But the main job has two such sites among 96, and runs twice as long. Scaled to that, all three faults cost about 3% to 4%, as the other two seeds had it. These faults don't explain the rest of the 14%, and the main job was not run again.

**No fix.** Such a site's updates agree with its peers', as those of a sound site with a small batch do. The manual lists slightly corrupt gradients among what hubs don't catch. There is no test.
