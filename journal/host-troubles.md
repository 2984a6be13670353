# A host's troubles

**The problem.** Five ordinary troubles of one machine stalled healthy regions. In each, something slow shared a thread or a
resource with something unrelated.

These are single runs of three regions on a shared, overloaded 32-core machine. The control is the same run without the trouble.

| Trouble | Period | Longest wait for a version | Control |
|---|---|---|---|
| No name is answered, and a hub dies | 2 s | 2.1 s | 2.1 s |
| A firewall forgets after 4 s, and all sites pause for 15 s | 1 s | 1.1 s | 1.0 s |
| A full log pipe | 1 s | 1.4 s | 1.2 s |
| 64 descriptors, and 50 sites at each hub | 1 s | 1.1 s | 1.3 s |
| Stripe 1 loses the WAN (emulated, 100 ms), at a follower and at the leader | 2 s | 4.3 s, 4.0 s | |
| Stripe 0 of the leader loses it | 2 s | 3.5 s | |

A lost link is noticed after 2 s, so with periods under about 1 s that fault costs more than three of them.

## Names

Asio resolves on one thread for each `io_context`, numbers too. A pool would only raise the number of dead names that it takes, and
c-ares would bypass the machine's NSS setup. Each name now has its own detached look-up, and its last answer serves meanwhile. With the
first name server down, a restarted hub was back after 5.5 s, the time of one look-up. A dark first address costs a join 0.2 s.

## Descriptors

Counting the hub's own descriptors would need every module's help. But the kernel gives out the lowest free number, so a site whose
socket has a number in the top quarter is turned away. That is decided after the handshake, so that the operator still gets in.

## Idle connections

TCP's keepalive doesn't pass a proxy, and the watchdog counts frames for a whole session, so a live control connection hid dead bulk
ones. Each quiet connection now sends an empty frame. A single connection that dies anyway is still found only by the 10 s TCP timeout.

## A stripe without the WAN

The first idea was to give the stripe up when the hub's other stripes have links. If two of three regions lose that stripe's
machine, the third sees the same, and all three would fence their copies. So a spare must first reach that stripe elsewhere. That also
avoids a useless move when a firewall blocks the stripe's port for the spare too.

Naming the machine and moving the stripe left the others waiting 7.8 s, or 3.9 periods: the head still reported, so the leader
took the hub for slow. Reporting the loss to the leader, by itself, brought that to 4.3 s.

## Memory

A hub on 32 cores had 48 threads, and so 385 MiB against `RLIMIT_DATA` with 31 MiB resident. Under a limit of 512 MiB, a flood of
strangers then ended it. Its stacks are now 4 MiB in place of 8.
