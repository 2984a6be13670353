# A `Reader` gave a buffer's infinity as a tiny number

**Found by** an independent review of the clients. Exports were right.

**Cause.** Hubs hold only finite floats, so infinities, NaN and -0 have stand-ins of about 1e-30. The `Reader` passed those on.

**Fix.** It puts the values in their place. The manual now says that a wide value comes as several floats, as it always has.

**Test.** `ModelBuilder.GivesABuffersInfinitiesAndNotTheirStandIns`.

**Cost.** One pass over the buffers in each read.
