# A hub that catches up past a snapshot calls its sound disk damaged (open)

**Found by** an independent test of the hubs.

**How it shows.** A hub returns after the ledger has grown by two chapters, or gets a new disk in a run of that age. `status` says "it has repaired damage on its disk", with counts of 20 to 1,034, and advises checking that disk.
It is a race, so not every hub shows it. After one chapter, none did.

**Cause.** `Ledger::ReadBytes` notes an entry of a lacked chapter as unreadable, to hurry that chapter. If the chapter arrives before `LedgerScrub::Advance` takes those notes, each counts as damage.

**Left to try.** Keep the wanted entries apart from the unreadable ones.

**Test.** `Repairs.KnownBugAChapterThatIsStillToBeFetchedIsNoDamage` is expected to fail.
