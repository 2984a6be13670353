# `status` called hubs at the far end of a chain unreachable

**Found by** an independent test of the core.

**How it showed.** In a chain of five with 200 ms a link, it said to start two hubs that were voting.

**Cause.** A survey waited 600 ms, which a route with relays can pass.

**Fix.** It waits that long for each hop of the longest route, up to seven, and still ends once all have answered.

**Test.** `SurveyTest.AHubBehindRelaysIsWaitedForLonger`.

**Cost.** Beside a relayed hub that has just fallen silent, one `status` takes up to 4 s.
