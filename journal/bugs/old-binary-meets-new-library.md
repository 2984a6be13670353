# A program of the last release loaded the new library, and crashed

**Found by** an independent test of upgrades.

**How it showed.** A reader that was built against b76baea ended with SIGSEGV once 98bbdac was installed over it.

**Cause.** The classes had changed, but both libraries were `libheadwater.so.0`.

**Fix.** The numbering of this release had already ended it: the name has the minor version, so the loader never takes the new library for the old. The changelog says to compile again.

**Test.** `test_the_example_builds_with_find_package_and_trains` checks the name that a program asks for.
