# `verify --export` saved an earlier run's model

**Found by** an independent test of the operator's commands.

**How it showed.** One of the folders was left from an earlier, longer run of the same name. `verify` said that every check passed, and exported that run's model.

**Cause.** `InspectHub` compared the run's name, the region and the number of stripes. The longest ledger then won. `restripe` shares that code.

**Fix.** Any two disks must have the same authority, where both name one, and one's ledger must begin with the other's.

**Wrong guess.** Comparing the count of `format --again` can't work: spares and replaced machines have none. The ledgers tell two starts apart without it.

**Test.** `test_verify_refuses_a_disk_of_an_earlier_run_of_that_name`.

**Cost.** None.
