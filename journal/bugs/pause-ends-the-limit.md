# A pause of its peers freed a limited site for good

**Found by** an independent test of weighing. One site of three had 100 times the rate. After the others had paused for 3 s, none of its updates was limited, and the versions' error rose from 0.0026 to 0.22.

**Cause.** Only working members were witnesses, and a member was one of its own. Alone it passed, and its past rose to the wrong size. That past had been proven before the fault.

**Fix.** [Only work that counts in full can acquit](../lasting-verdicts.md). While there is none, a limit stands and the past is frozen. A past that rises alone must be proven again. The error now stays at 0.0014.

**Tests.** `SizeLimit.NoAbsenceOrRestartFreesAWrongMemberOrLimitsASoundOne`, the three after it, and `test_a_site_stays_limited_while_it_works_alone`.

**Cost.** A sound member that was limited beside a single peer stays so for 1,000 rounds after that peer has left.
