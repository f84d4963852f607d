# What replication costs a node with a hundred replicas

**Problem.** With 400 instances, a shard takes 750 steps a second, so nearly every action is a Raft entry of its own.
On 12 machines each node's thread was full at 30,000 checkouts a second. Of its time outside the kernel, 27% went on
moving entries through the Raft library, and 14% on followers applying them.

Figures are as in `shared-nodes.md`: p50 / p99 in ms, on 12 machines with 40 shards a service.

## The common case, beside the library

For each entry the library built two messages, a `Ready` on three replicas, and a list of committed entries that we only
threw away. `consensus/steady.rs` now handles an append at the end of the log, and its acknowledgement, by making the same
changes to the library's state. Anything else goes to the library as before. `consensus/ready.rs` takes the place of `Ready`.

| option | |
|---|---|
| leave it | 23.0 / 65.4 at 30,000 a second; 11.3 / 13.8 at 15,000 |
| **the common case by hand** | 17.9 / 38.4 at 30,000, on a contended host; 11.5 / 14.6 at 20,000 |
| a Raft of our own | not built: elections and changes of members are where Raft goes wrong, and they cost nothing here |

The price is that we lean on the library's public fields, so an upgrade needs care. The simulator runs both paths, since any
lost or late message leaves the common case.

## One follower at once, and the other when convenient

A quorum needs one follower. The other's entries, its flush and its answer each wait up to 3 ms for a write or a flush that is
made anyway. Whichever answers first is the prompt one next time, so a follower that stalls costs one commit 6 ms.

| | writes a checkout | CPU ms |
|---|--:|--:|
| 80 machines at 10,000 a second, both at once | 34.3 | 2.52 |
| the same, with one waiting | 28.5 to 30.0 | 2.43 to 2.48 |
| 12 machines at 30,000 a second, either way | 9.9 to 10.3 | 0.59 |

We had expected a third fewer wake-ups on 80 machines, and got far less. It does nothing for a busy node, whose links are
never quiet. It also had a cost that we missed: with the leader's own disk stalled, every commit waited for the slow follower, until
the leader learnt to hurry both (`shared-faults.md`). And two staged stories had assumed that all three replicas save an entry at
the same moment (`test-changes.md`).

The first commit of such a stall still paid for two waits of 3 ms, since each was counted from when its message was queued. They now count from
the link's last write, as a flush's already did, so they fall into step. A link is still written for their sake at most once in 3 ms. Over 60 moments for the
stall, in the simulator, that commit was a median of 5.5 ms late and is now 2.7. In three of them it is still over 3 ms, probably because a ping
broke the step. We have not measured the writes again.

## Followers apply on another thread

| option | |
|---|---|
| in spare turns of the shard's thread, as before | a full thread has none |
| followers on a thread of their own | 16.0 / 21.0: appends and acknowledgements then cross threads too, which added 1 ms |
| followers never apply, and are sent checkpoints | not built: a new leader would first apply seconds of log |
| **lend the state machine out with each batch** | 13.5 / 17.1, together with the watermarks below |

Whoever needs the state machine before the other thread has finished does the work itself. So the protocol never waits
for the host, and the simulator runs a batch at any time up to 400 ms later.

## Low watermarks by thread

Among 40 workflow shards, a service's shard heard from each only every 50 ms. Most steps therefore settled before their run was
known to be over, and left a dedup record on three replicas. Now a thread's leaders share what chains bring any of them.

## The log in memory

Entries are packed in blocks, and kept from 256 before the last checkpoint, not from the checkpoint before it. That took all
nodes from 4.8 to 3.7 GB on 12 machines, and from 2.6 to about 2 in the default layout.
