# No versions came while the only working region was three hops from the leader

**Found by** an independent test of the core.

**How it showed.** Links failed so that a chain was left: the leader, two more replicas, and the only region with a site. No version came in 50 s.

**Cause.** An item was relayed at most once.

**The first fix** made a leader invite a replica that has for 10 s been within one relay of all the regions that it is, and more. That failed if the leader alone reached some other region: in a chain of six, no version came in 80 s.
It stays, since it shortens the leader's routes.

**Fix.** A hub tells its neighbours of its detours, and how many relays each takes. Each relay lowers the number that an item may still pass, so none circles. A detour is offered only once it has lasted 3 s:
otherwise hubs would offer each other ever longer routes to one that has died. Nothing is relayed twice through an earlier release, which would close the session.

With real hubs, that chain of six made 34 versions in every 10 s. With 500K values on links of 5 Mbit/s, and work at both ends, it made 17, and no work was refused.

**Cost.** Each further relay takes 3 s to be found, and carries the traffic within its own budget.

**Tests.** `TrafficTest.AChainOfHubsCarriesTrafficFromEndToEnd`, `NoRouteOutlastsTheHubAtTheEndOfAChain`, `OutboxTest.PassesOnWhatWasRelayedOnlyToANeighbourThatIsNearer`, and `Pace.ALeader*GivesWay*`.
The simulator has no relays, so its test of the open case became `test_work_at_both_ends_of_a_chain_of_hubs_is_applied_whichever_leads`, with real hubs.
