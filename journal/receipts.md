# A second restart

**Problem.** With one replica down, a restart of a second stalled its shard until the first came back, since
[a restarted replica cannot tell its disk from an old one](rejoining.md).

| option | why, or why not |
|---|---|
| Five replicas. | It also covers a second power cut. But it needs five machines, doubles what a leader sends, and the recovery election's argument is for three. Not built. |
| The surviving replica vouches for the disk. | It cannot. The other two may have elected a leader and committed without it, and an old disk has forgotten just that. |
| A mark on the disk at a clean stop. | A copy of the disk has the mark too, and `kill -9` leaves none. |
| The supervisor remembers. | Nodes are also started by hand, and by systemd. |
| **A receipt in the machine's memory.** | Chosen. No backup takes it along, and a power cut loses it, which is safe. |

The receipt is a file in `/dev/shm`, rewritten before the node acts on a flush. It names the boot that wrote the end of the log, the
flushes that the log must hold, and the replicas that have a vote. If the next process finds that log, they keep their votes, except
in the term that they find. A replica whose store has gone back too far to meet its log does not.

On real processes at 5,000 a second, the shard served again 89 ms after the second kill. Before, it waited for the first machine.

## What the model found

To shorten elections by a flush, a candidate now asks for votes while it saves its term, as in etcd. With receipts, it can restart
in the term before, and stand in the same term again. The model then found two leaders in 15 steps: a voter answers the first
request, loses its disk, rejoins under the old leader, and votes again, while its first vote is counted by the second candidacy.
Rejoining had assumed that a candidate never goes back a term. We believe that two bad disks in a row could do the same without
receipts, in an execution longer than the model's bounds.

So a vote now names the boot that asked for it. The model also refutes a receipt that is good for any disk, one that gives a vote to
a replica that had none, and one that lets it vote twice in a term.
