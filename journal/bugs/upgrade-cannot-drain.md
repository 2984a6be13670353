# The manual's upgrade installed the new commands before the drain

**Found by** an independent test of the operator's tools.

**How it showed.** Followed as written, the new `drain` and `export` failed in the handshake with every running hub, and the old program was gone by
then.

**Cause.** The steps were in the wrong order for a change of protocol.

**Fix.** The manual says to drain and export before installing. Commands that also spoke the last protocol would have kept code only for old programs.

**Test.** None: it is a sentence of the manual.
