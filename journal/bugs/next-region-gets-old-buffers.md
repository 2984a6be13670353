# A phase in another region overwrote the buffers that `leave` had confirmed

**Found by** an independent test. It was known as the rest of [an earlier bug](quick-join-gets-old-buffers.md), and thought to be rare.

**How it showed.** Twelve phases ran in three regions by turns, with no fault. Each added 1 to a buffer, and left with success. The export counted 5. Phases in the slowest region had joined up to 9 versions behind.

**Cause.** A hub admitted a site without saved state to whatever version it had adopted. The site's snapshots then replaced the newer buffers.

**Fix.** When a site comes without a model, its head has a majority confirm the ledger, as `export` does. The site gets its model once the region has that ledger's version.

**Options turned down.**

- Waiting for the newest version that the hub has heard of needs no question. But the news of a `leave` in one region can reach the next phase sooner than it reaches the other hub.
- Waiting without a limit breaks P6. A hub without a leader admits at once. One that has a leader, but adopts nothing for 10 s and two periods, admits too. A fixed limit would give up on a hub that is still catching up.
- Waiting only if the model has buffers would leave the second phase's count of steps old.

**What is left.** A cut-off hub gives a new site the buffers that it has. It can't know of others, and must admit the site.

**Tests.** `test_a_phase_in_a_slow_region_goes_on_from_the_phase_that_has_just_left_another` failed in its third phase before. `test_a_hub_without_a_leader_still_admits_a_new_site` guards P6.
The first one's draft also compared the run's steps, and so found [another fault](second-phase-skips-steps.md), which is open. It compares tokens.

**Cost.** A new site's `join` waits for two or three heartbeats of 0.25 s, and for up to six at a hub without a vote. A site that dials again with its model doesn't wait.
