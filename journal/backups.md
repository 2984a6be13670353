# Backups

## The problem

A three-week run had no copy outside its hubs. Users had two ways to make one. A copy of the disks needed the run drained and stopped, and then
refused every site whose checkpoint was newer. An export needed no stop, but lost the momentum, the run's step, the sites' credit and which samples were done.

## Who writes it

| Option | Verdict |
|---|---|
| Each hub machine writes its stripe to the target | Not built. Every machine needs the storage's keys, and a slow target holds up a hub's threads |
| The command pins a version, and copies its checkpoint | Not built. Every replica then writes 104 GB for each backup, and it needs a majority and the operator's credential |
| The command reads as an export does, one thread for each stripe | Chosen. A hub could already rebuild any shard of a recent version, with its momentum |

The cost is that all bytes pass through one machine. At 200M values that machine spent 0.9 s of CPU on a GB, so at 13B it needs about 90 s of one core.

A test that kills the hub in the middle of a backup failed every time. A restarted stripe had not yet heard of any version, and answered that the version was gone, so the command gave up. It now answers that it hasn't come that far.

## S3

We read about libcurl's signing, and built only rclone as a child process. With libcurl we would have written uploads in chunks, retries and XML ourselves, and the wheel
would have packed curl's many libraries. rclone is in Debian, and users of folders don't need it. Each start of rclone costs about 0.2 s of CPU, so a backup has one file for each stripe, and not one for each of 256 shards.

Three traps shaped the calls:

- If the command is killed, rclone sees the end of its input and may finish a short upload. For a part that is harmless. A short record would make the newest backup look damaged, so rclone gets the whole record before it starts.
- rclone can't send a stream again unless it goes in chunks, so all uploads do.
- Without keys, AWS's library may ask the machine's metadata address. So the endpoint and both keys are required, and rclone gets no other `AWS_` variable.

## The budget

An export is outside the WAN budget, which is right inside a region. A bucket is usually outside the region, and a folder may be a mount from anywhere. The command can't tell, so by default the
hub paces the values at a quarter of its link, and takes them out of the mesh's own token bucket. Pacing only in the command would have put 125% of the budget on the link.
The command's reading of the ledger, for the sites' accounts, is not paced. With `--every` it reads each entry once.

In the lab, 3 regions on 8 Mbit/s made versions of 1M values at 4 bits as fast as they could, while the leader's hub gave a backup. The machine was very busy.

| Seed | The backup | Mean and longest gap between versions, before | During |
|---|---|---|---|
| 41 | 43 s | 1.00 s, 1.78 s | 1.05 s, 1.59 s |
| 42 | 40 s | 0.97 s, 1.56 s | 1.05 s, 1.72 s |
| 43 | 42 s | 0.98 s, 1.49 s | 1.07 s, 1.95 s |

We expected versions to take a third longer. They took under a tenth longer, and we didn't trace why.

## The new run

Going on with the old version numbers would have touched every place that takes version 0 for the first. So a new run counts from 0, and its version 0 has momentum and a `legacy`.

A site's checkpoint names only a version and its digest. Nearly all checkpoints are newer than the backup, so no list in the backup could vouch for them. A run from a backup therefore tells any newly
started site of another history to forget its version. Sites that are still running are refused as before, since their unsent work and their samples are the old run's.

Kept credentials raised two dangers. The old run's disks would have passed for the new run's, so the backup's digest is now part of a disk's origin. And a removed region's credentials would have been good again.
Our first idea was to revoke them. But a branch shares its authority with the main run, and revocations spread. So the new cluster file lists those regions as removed.

A transformer of 0.13M values on 3 sites was backed up at version 40. In the new runs the sites had no checkpoints, so their optimizers began anew. This is one run of each:

| Loss after so many more versions | 0 | 5 | 10 | 20 |
|---|---|---|---|---|
| The run itself | 1.960 | 1.926 | 1.899 | 1.853 |
| From the backup | 1.960 | 1.944 | 1.916 | 1.866 |
| From an export | 1.960 | 1.949 | 1.931 | 1.879 |

## Rewinding

`restore --rewind` could have left `progress` alone, and had sites subtract `undone_steps`. But a loop that reads `progress.steps` itself would then not go back. So the counts go back, and `rewinds` tells
a site's clock to follow. PyTorch's schedulers can't step backwards, and most compute a rate from the last one. Keeping their old states would not help a site that restarts from a later checkpoint. So they start again and are replayed.

## Times

One hub of 2 stripes, the command and SeaweedFS shared 3 cores of a very busy machine. The budget was 10 Gbps. At 10M values a site was training. At 200M the run was at rest, so no shard had to be replayed.

| Three runs each | 10M values, 80 MB | 200M values, 1.6 GB |
|---|---|---|
| An export, which has half the bytes | 0.2 to 0.4 s | 1.9 to 5.0 s |
| To a folder, `--local` | 0.3 to 0.6 s | 2.8 to 3.0 s |
| To a folder, on the budget | 0.6 to 1.3 s | 7.7 to 8.2 s |
| To a bucket, `--local` | 2.7 s, and 11.6 s on the new server | 20.6 s, one run on a new server |
| `init` from a folder | 0.2 to 0.5 s | 1.0 to 1.2 s |
| `init` from a bucket | 0.9 to 1.0 s | 9.6 s, one run |
| Memory of the command, and of one rclone | 22 MB, 85 MB | 29 MB, 113 MB |

## Not checked

The ledger attests only a version's weights. The momentum is checked against the hub's own digests or its disk's checksums as it is read, and against the backup's digests from then on.
No storage but SeaweedFS was tried, and that without TLS.
