# One path for orders

**The problem.** Pins and restores, votes, quarantines, drains, bars and evaluations each had their own way to the leader: six desks of 677 lines, six messages, six constants of 2 s,
five guards against a late wish, and five loops in the commands. The guards had drifted apart. Three compared a count for equality, and two also let the hub replace the command's count by its own.
The recipe and revocations were about to add two more.

**What was built.** An `Order` has a kind, and the ledger's size that its sender has seen. `StageOf` says of any order and ledger whether it is open, settled or late, and the desk and the leader both call it.
`AnyHub::Submit` asks until the order is settled, and renews a late one. A hub's own quarantines are orders too, so the leader has one rule for them.

Restores and votes must not be renewed, or two operators' commands would act twice. They need no flag: any later entry of their kind settles them, and the command then says whose it was.

| Option | Why not |
|---|---|
| An id in each order, which the ledger records | It changes the format, and an id doesn't stop an old unpin from undoing a newer pin |
| Hubs store orders until they are granted | An order that its operator gave up would act hours later |
| Bars in the report's list of orders | A command may send 128 KB of them at once. They stay in the demand, which keeps to a share of the link |
| One limit for all pending orders | 200 evaluations at once would have crowded a drain out. Each kind has its own |

**What changed beside that.** A drain names the regions to change, where it used to name the whole new set, so two drains of different regions no longer need each other's result.
The leader takes quarantines from all reports into one manifest, one for each member. No manifest changed, and no Spin model covers orders: the change of voters itself is untouched.

**What it saved.** Only about 20 lines, where we had guessed 300, since each kind keeps its checks and their messages. The gain is that a new kind needs no path of its own. The tests of the commands pass unchanged.
