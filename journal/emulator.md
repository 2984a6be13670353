# The WAN emulator

**Problem.** The promise about link budgets counts wire bytes, and pacing only shows its worth when
TCP meets real queues and loss. The design study found no netem in the kernel, and that TUN didn't
work without root while veth and packet sockets did.

**Choice.** One veth pair a region, ending in a private namespace where one packet socket sees them
all. The model (`lab/wan/network.h`) is pure. Packets come through a mapped ring, because only root
can make a socket's buffer large, and the ring's timestamps keep the queues right after a late
wake-up.

**Guessed wrong.** One thread was expected to be enough. `perf` put 79% of its time in `sendto`,
where the receiver's TCP stack and the wake-up of its reader run, and about 4% in `Network::Advance`.
Single runs of `lab/wan/measure.py`, on a shared 32-core machine:

| Delivery | 8 x 7.7 Mbit/s | 32 x 7.7 Mbit/s | 2 x 1,000 Mbit/s |
|---|---|---|---|
| on the model's thread | 7.62, 0.3 cores | 6.76, 65 ms late | 937, 30 ms late |
| a thread for 4 regions | 7.61, 0.4 cores | 7.61, 0.4 ms late | 808, 9 ms late |
| the same, but at least 2 (kept) | as above | as above | 947, 3 ms late |
