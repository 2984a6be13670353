# `export --version` failed for a version that a command had just named

**Found by** an independent test of the operator's tools, once, right after `restore`.

**How it showed.** "This hub has no version 590 yet; its newest is 589", while other hubs had it.

**Cause.** The export took any hub that was at most two versions behind.

**Fix.** It prefers one that has reached the version.

**Test.** `test_a_version_is_exported_from_a_hub_that_has_reached_it`. It needs a thin link: on loopback, 48 exports without one never met a hub that was behind.
