# Two expected failures didn't fail under Clang

**Found by** a run of the sanitizers with Clang. The seeds of two `SignTrial.KnownBug` tests no longer showed their bugs.

**Cause.** The tests' jobs drew random numbers in two arguments of one call. GCC evaluates the last argument first, and Clang the first, so one seed gave two jobs.

**Fix.** The draws are two statements, in GCC's order. No seed, limit or check changed, and GCC's jobs are the same as before.

**Tests.** Those two, which failed under Clang before, and now pass under both compilers.
