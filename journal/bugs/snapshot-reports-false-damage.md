# A hub that caught up past a snapshot called its sound disk damaged

**Found by** an independent test of the hubs.

**How it showed.** A hub returns after the ledger has grown by two chapters, or gets a new disk in a run of that age. `status` says "it has repaired damage on its disk", with counts of 20 to 1,034, and advises checking that disk.
It is a race, so not every hub shows it. After one chapter, none did.

**Cause.** `Ledger::ReadBytes` notes an entry of a lacked chapter as unreadable, to hurry that chapter. If the chapter arrives before `LedgerScrub::Advance` takes those notes, each counts as damage.

**Fix.** A chapter's arrival clears the notes on its entries. It costs nothing.

**Test.** `Repairs.AChapterThatIsStillToBeFetchedIsNoDamage`.
