# Two classes had one name, and so one destructor

**Found by** a developer who read the program's symbols.

**Cause.** The mesh and the head each had a `headwater::Outbox`. The linker keeps one of two inline destructors of one name. The calls that we saw were only for exceptions in constructors, so no run is known to have met it.

**Fix.** The mesh's is `PeerOutbox`. There is no test.
