# Copies for a spare flooded a thin LAN, and the spare took healthy stripes

**Found by** running [the scenario of a lost worker](lost-machine-stops-rounds.md) with a spare, at 2.4 Mbit/s.

**How it showed.** From the first version on, machines were "silent for 2 s" again and again. The hub changed shifts with no fault, and its site got its first model after up to 80 s.

**Cause.** Loans ran at TCP's full speed beside the rounds, and heartbeats were lost in the full queues. A link between machines also counted as silent while one large frame was still arriving.

**Fix.** A lender lowers its rate while its packets wait in queues. Any byte that arrives is a sign of life. [The numbers](../kept-rounds.md#with-a-spare) include an attempt that failed.

**Cost.** On a link that rounds keep full, copies get warm later, and a new holder's loan takes longer.

**Tests.** `YieldingPace.*` test the rule on a modelled link. Only the lab's scenario showed the bug itself.
