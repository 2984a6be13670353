# Sites behind a gateway

## The problem

A site in a network with no route out was given one forwarded port for each stripe. With one stripe it trained. With two it made no step, and logged
"connected" 130 times. The head's welcome names each stripe by its `site_address`, and the site dialed those.

## Options

| Option | Why not |
|---|---|
| Take the given list to be in the cluster file's order | Released sites may list any machines in any order, and would then dial the wrong stripes |
| A new syntax that maps each address to another | Users must copy the hub's own addresses, and keep them current |
| Let the head relay the other stripes | All traffic would cross one machine, which stripes exist to avoid |
| Ask each port who it is, as a reader | Each question takes one of a machine's 128 places for readers, and a site has up to 4,096 ranks |
| Have each port name its stripe | A machine that a spare has replaced names the same stripe |

So each machine names its own `site_address` in the last message of the handshake. A site that needs a machine which no given address is known to lead to
dials the unknown ones once, and remembers the answers. A site that lists the real addresses makes no further dial.

The hub's own address stays as the last resort, since a site may list only the head. It is tried after 250 ms, so that a dead machine in the list costs little.

## Results

The same trial now makes all 50 steps with two stripes, and logs "connected" once. With a port missing, the site names that stripe once in two minutes of dialing.
The hub still logs each of those attempts, about one a second.

After a machine of two stripes and a spare was killed, such a site was connected again in 2.2 s, of which 2 s is `takeover_s`. If the hub's own addresses were silent
and the head was lost, it took 2.6 s. Those are single runs on a busy machine.

The first version hung a test whose hub gave no name: the search waited out a silent address. A machine that gives no name now counts as the one at that address.
