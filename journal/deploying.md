# Deploying, as a new operator

The question was whether `docs/deploy.md` and the commands' messages are enough for someone who knows nothing else.
The page was followed on loopback first, with mistakes made on purpose, and then on separate machines.

## What the rehearsal found

The steps worked. The advice that came after a mistake often didn't.

| Situation | What the operator saw | Now |
|---|---|---|
| `format` was forgotten, on hubs with spares | "Start the machine that last served stripe 0 here", though none ever had | It also says to format a run that never started |
| Two of three replicas lost their disks | "Wait while they recover". Without spares, the code said "format all of them", with no word of saving the model | It names the page's section, and says to export first |
| `budget`, `add-region` or `remove-region`, with the file not copied | A healthy run, and nothing else | `status` compares its folder's file with what is in force |
| A head died | Every other region said "check routes and firewalls" | Only if the other hub has all its stripes |
| The same, at a site | "check that this is its site_address", of a correct address | The missing stripe comes first |
| A machine is down | "machine 0", and a `serve` command that wouldn't run | Its host and its option |
| The run was drained | At a site, nothing: receipts stopped | A log line, and another at `resume` |
| A hub's name resolves to loopback, as on a default Debian install | Found by reading the listener: it would listen there without a word | A warning, and a line on the page |
| The examples of `--help`, in order | `init` made the region that `add-region` then adds | `tests/cli/test_help.py` runs all 17 as one run |

The page also lacked how to choose K, what to install on sites, how to add or remove a region with the package, and how
to tell that a restarted region is back without `curl`, which a bare Debian lacks.

The commands could have copied the cluster file themselves. That would let the operator's credential rewrite a hub's
configuration, so `status` only points out the difference.

## On separate machines

Fifteen virtual machines: the operator's, three regions of 2 stripes and a spare, a fourth region of 2, and three for
sites. Each hub had one core. Each machine booted a debootstrap Debian 12 with systemd as a container, installed the
package with apt, and ran the page's commands. Round trips between the first three regions were 80 to 160 ms, and budgets 100 Mbit/s.
The sites ran `examples/gpt/train.py` with a credential each, and a version came every 0.6 s. The network was
tunnelled and the processors vary, and each figure is a single run.

| Step | Result |
|---|---|
| Steps 1, 2, 4 and 5, with host names | Worked as written. `status` took 0.04 to 0.44 s |
| A budget, a new region and `metrics_address` in one file | The first two were in force with no restart. `status` said that the third needed one |
| Restarting one region after another | Each was ready after 1.6 to 3.4 s. No delta was refused |
| The leader's head was destroyed | Its spare voted, with its site back, within about 8 s. The replacement became the spare, and fetched the revocations |
| Revoking a site, and issuing again | It failed with the cause, and joined again with the new file |
| Removing the region | Its services ended with 0, and stayed down |
| Drain, stop everywhere, boot every hub's system again | At rest in 1.2 s. The run went on by itself |
| Two of three regions destroyed | `export`, and `verify --export` of the survivor's three disks, gave the same bytes. The new run's first loss was 1.86, where the old had begun at 5.58 |

Three things were not as the docs said, and the docs changed:

- With versions this quick, a restart outlasts `max_staleness`, so the site that was watched had one update refused.
- `revoke` waits out its timeout of 10 s while a machine is gone, though every hub has answered.
- A surviving machine that the new run doesn't use must be disabled.

Not tried there: step 3's firewall, `apt-get update` (the dependencies came from apt's cache), a real reboot or loading
of `tcp_bbr` (`tests/package/run` does both), the page in a browser, and Prometheus itself. The sites had a copy of PyTorch
and the module, not a `pip install`.

## The README in a bare root

Each began from `debootstrap --variant=minbase`, with pip pointed at a certificate for the local package cache.

| Added by hand | Command | Result |
|---|---|---|
| `make` | `make demo` | Passed. Build and demo took 15 CPU minutes on a busy machine |
| The same root | `make test` | 530 C++ tests and 309 of 310 Python tests passed. The other found a mutant that quoted old source, since corrected, and stopped `make`. `make test-torch` then passed 35, and skipped 3 for CUDA. No install step was missing |
| systemd, curl, kmod, procps, iproute2 | The six lines that try PyTorch | Passed, with an exported loss of 2.13 |

## A long ledger

With `bench/run commands` at 300,000 versions, on a busy machine:

| | Before | After |
|---|---|---|
| The whole ledger of 8 regions, as text and JSON | 3.3 s, 6.7 s | 0.86 s, 1.1 s |
| Of 32 regions | 9.4 s, 18 s (an earlier run) | 2.4 s, 3.3 s |
| `verify` of 32 regions, five alternating pairs | 1.16 to 1.35 s | 0.77 to 0.91 s |

The head parsed each manifest and serialized it again on its deciding thread, the command built a JSON tree for each,
and fetching took turns with printing. The head now passes the stored bytes on, and the command formats directly on
8 threads while it fetches. `verify` and a hub's start parse one batch while they check the one before.

The whole listing still misses a second. At 32 regions it has 9.6 million lines of judgements.
