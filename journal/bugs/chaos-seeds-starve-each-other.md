# Chaos seeds starved each other, and reported broken promises

**Found by** a run of the Python tests on 2 cores.

**How it showed.** `test_chaos_seeds_keep_the_promises[stripes]` failed there every time. `chaos --seed 1-2` with no options did too, with 14 violations of P5, P6 and P7.

**Cause.** The lab ran one seed a core by default, and the test asked for two at once. A seed is up to 9 regions and dozens of processes, which then miss time limits for want of a CPU.

**Fix.** The default is one seed for every four cores, as `make test` gives a cluster. The test uses the default, so it still runs both at once on 8 cores or more. No limit or seed changed.

**Test.** That test, on 2 cores. With other work on those cores, seed 2 can still miss a time limit, and once it showed [an open bug](crash-drops-residuals.md#what-was-left-open).

**Cost.** A range of seeds takes up to four times as long, unless `--jobs` says otherwise.
