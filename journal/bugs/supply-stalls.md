# Sites wait for samples, or leases move for nothing (open)

**Found by** independent tests of how the run hands out data, and of its limits. None of these makes a sample done that wasn't trained, so [those bugs](../trained-samples.md) came first. No fix has been tried.

The tests that are expected to fail are in `tests/data/known_bugs_test.cc`, `tests/python/test_known_bugs_of_data.py` and `tests/python/pytorch/test_known_bugs_of_trainer_data.py`.

| How it showed | Cause | Left to try |
|---|---|---|
| A hub that ran for 2 s in every 7 stopped a pass for good | Being heard renews its lease, and it hands out none of it in its first T | Count it as silent until it has run for T |
| A site that reached only its hub's head held 1,964 of 4,000 samples | It counts as present, seated or not | Count it as absent |
| A newcomer waited 17 s, and then trained a repeat | It waits for a share of the pass that nobody is asked to give back | Wait only during a recall |
| A stream's region lost its lease in 35 s, with hours left | A site reports a file for each step as its pace | Report the files that it ends |
| After three refusals, an endless loop waited 10 s | Standing back sets the pace to zero for later passes too | Stand back in the first open pass only |
| A paused loop cost 122 ledger entries in 20 s | It stands back only while the pass has no free place | Give it no more in any case |
| After a first step of 25 s, a region took no work for 21 s. A hung site showed as training for two minutes | `Rounds` stores deadlines from an old or unknown pace | Compute them from the present pace |
| Uneven Trainers ended a fifth short of a single pass | The callback follows only steps | Follow samples |
| A site hung after 2,200 sets, and lost a restarted hub after 600 | Finished sets stay in its claim | Leave them out |
| A mixture of 300 sets dropped its hub twice a second | The site answers each allotment with a whole claim | Queue at most one heartbeat |
| 100 sets, or 50,000 scattered bars, stopped versions on thin links | Reports are paced by their count, whatever their size | Bound each report, and leave out bars that the ledger has |
| A site trains on in a file that has been barred | A bar reaches only unused places | End the file on all ranks |
