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

## LANs

**Problem.** The main job moves about 2.4 GB/s inside its regions, 300 times what crosses its WAN, beside 96
trainers that nearly fill the machine.

**Options.** The kernel here has no netem or fq, so it can cap a rate but not delay. A netfilter queue would
hold packets without copying them, but needs iptables and a module that a user namespace can't load; it was not
tried. A cap for each site needs to know whose packet it is, hence a namespace for each process.

**Choice.** The same pure model and packet ring, one thread a region, with offloads left on through
`PACKET_VNET_HDR`. Segmentation offload alone was expected to be enough, and wasn't: with an MTU of 9,000 the
emulator took 7.6 cores and fell behind, and with 65,000 it took 3.5. The likely cause is that BBR sizes its
bursts by a flow's rate, which is only 25 Mbit/s. Of the 3.5 cores, `perf` put 39% in copying and zeroing pages,
which is all that a queue without copies could save, and 44% in the receivers' stacks, which loopback pays too.
The price is coarser queues: a full packet takes 1.7 ms on a link of 308 Mbit/s.

## A queue without copies gained nothing

**Problem.** On [shared links](shared-links.md) the emulator takes 3.2 more cores, which starves the sites. We guessed that its three copies of each packet were the cost.

**Tried.** Commit cca23e4 has the kernel route a LAN's packets and hold them in a netfilter queue, so the emulator reads only headers. It passes the same tests of delay, rate, sharing and
queue length. These are the emulator's cores, from single runs on a crowded machine. The two runs of a region were side by side.

| Load | Packets a second | Ring | Netfilter queue |
|---|---|---|---|
| `measure.py --lan --regions 2` | | 0.63 | 0.52 |
| One region of 12 stripes and 12 sites, at 10M values | 13,000 | 0.25 | 0.26 |
| The same, with fewer heartbeats between a hub's machines. The ring's hub restarted once | 8,000 | 0.21 | 0.22 |

So the queue was taken out again. It was not tried on the main job's full machine, where copies may cost more.

**What the cost is.** About 20 microseconds for each packet, and by their bytes only about 2,000 packets a second carry values. With the queue, `perf` put 32% in the receivers' TCP stacks,
13% in the tick's sleeps, and the rest in forwarding and netlink. So fewer small messages should save more than any faster path for bytes. A tick of 2 ms saved little: 0.15 cores against the ring's 0.16.
