# A recent version was deleted while its pin was on the way

**Found by** an independent test of the running cluster.

**How it showed.** A pin of one of the oldest recent versions was accepted, and stayed "being stored" for good, on no hub.

**Cause.** The hub checked its disk when it was asked, and every hub went on deleting until the ledger had the pin.

**Fix.** The asked hub's stripes keep what rebuilds the version, and say that they still have it, before the wish is reported. They keep it
until the pin is granted, or for a minute after the last request.

**Test.** `Wishes.APinOfAVersionThatIsAboutToGoIsStored`.
