# A test of poisoned updates crashed now and then

**Found by** a repeated run of CI. `Training.PoisonReachesNoModelAndItsSiteRecovers` ended with SIGSEGV, and did so again in the test's own frame in one of about 850 repeats.

**Cause.** The test's. It copied the receipts, then asked whether a refusal had come, and took the copy's last entry. If the first receipt came in between, the copy was empty.

**Fix.** It reads the receipts after it has seen the refusal. Its conditions are the same.
