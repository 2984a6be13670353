# A hub that is paused during its region's removal blames a rival

**Found by** an independent test of the operator's tools.

**How it shows.** Pause a hub with SIGSTOP, run `remove-region` for its region, give it the new file, and wake it after 10 s. It exits with 1 and "another process has taken over this region", in 3 of 3 runs.
Its sites aren't told, and train on alone. It should tell them, and exit with 0.

**Cause.** `AddClosure` closes the region with a grant. The hub takes that grant for a rival's, and ends before it has read the new file.

**Fix.** A grant without a nonce supersedes nobody. The hub runs on until it reads the file, and then stops as any removed hub does. That costs nothing.

**Test.** `Removals.AHubThatHearsOfItsClosureFirstBlamesNoRival`.
