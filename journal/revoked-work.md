# The work of a revoked credential

## The problem

A revocation only closed connections. In an earlier trial, a site that was revoked during a cut joined the cut-off hub afterwards, and 35 of its steps reached the model when the cut ended.
That hub can't be told in time. But its work must pass the leader, who can.

## Who decides

| Option | Outcome |
|---|---|
| The leader refuses a delta whose tally names a revoked site | The first plan. A name outlives its credential, so a renewed site would be refused for good |
| The tally has each launch's credential | A sealed delta can't change. A site that was renewed during a cut still has its old connection, so its region would lose the whole cut |
| Work from before the revocation's time counts | Clocks would decide, and a thief who joined a minute earlier would stay for the whole cut |
| The holder's next valid credential clears all its work | The true site would clear the thief's |
| **The hub decides, by the newest credential that each process has shown, and the leader waits for its word** | Chosen. Only the same process can clear its work. It stores one field, and no report grows with the sites |

The leader's own list isn't enough, since a new leader may have missed a line: `ONLY_LEADERS_LIST` fails in `spec/revoking.pml`. The model holds in 587 states, and fails without each of its three rules.
In the simulator, 210 seeds with thefts pass, and 7 of 60 fail if the leader doesn't wait for the hub's word.

Lines reach the leader in the reports, and not as an operator's order. They come from the machines' lists, which last, so a revocation that reached a single hub without a majority is recorded whenever that hub is heard again.

## Costs

- A region with such work loses all its unjudged work, since the sum can't be taken apart. It also gives up its model, which the other sites had trained from.
- Each revocation makes the leader cut its open versions again.
- A process that has ended can't show a new credential. So an operator who renews by a restart must let the old work be judged before `revoke --older`.

## What no design can do

A cut-off hub lets the holder read its region's model until it hears. It has the same files and messages as when nobody was revoked, and must then keep its region training.
