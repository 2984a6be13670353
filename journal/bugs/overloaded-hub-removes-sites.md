# Overloaded hubs removed running sites as silent

**Found by** [the runs on separate machines](../separate-machines.md).

**How it showed.** One-core hubs at full load removed up to 35 running sites a run, which dialled again.

**Cause.** Not proved. Most sockets had received nothing, which points to the tunnel between the machines. Twice one held unread bytes.

**Fix.** A site is not called silent while its bytes lie unread. That came after those runs. They need separate machines and were not
repeated, and a hub pinned to one full core of one machine removes no site. The hub's load can no longer be the cause, since the kernel is asked: a site that still sends either has
unread bytes there, or bytes that came within T / 2. What is left is a network that delivers nothing for that long, and P5 must remove such a site.

**Tests.** `Roster.ASiteIsNotSilentWhileItsBytesLieUnread`. `Wire.AHubThatHasNoThreadFreeToReadRemovesOnlyTheSiteThatSendsNothing` blocks every thread that reads a real socket.
