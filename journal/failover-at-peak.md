# A failover at the peak

**Problem.** Killing one machine of six at 30,000 checkouts a second made 14,000 to 119,000 late at the other ingresses, over 3 to 5 s. The target is 4,500, which is 0.18 s of their traffic.

## Where the time goes

`skylark bench faults --faults killed`, on 32 cores, with the wait for each tenth of a second. The failover itself is short. The seconds are a host with nothing to spare.

| when | what happens | the median checkout, ms |
|---|---|---|
| before the kill | Six nodes and the generator use nearly all the cores. A quarter to two thirds of the checkouts are late already. | 13.5 to 24 |
| the first 0.1 s | The process takes 11 to 54 ms to die, and its sockets close only then. The election and the first commit take a flush each. | 48 to 88 |
| until 0.3 to 0.7 s | The backlog is worked off with what capacity is spare. | 31 to 73, and falling |
| until the restart | Its two fellows lead half as much again. | 14 to 49 |
| 0.2 to 0.8 s after the restart | The node reads its log, and is sent what it missed. | 67 to 70 |

So its return costs about as much as its death. And a limit of 15 ms cannot tell either from the background here. At 3,000 a second on three nodes and eight cores, a kill and a return 8 s later made 580 and 1,190 more late than would have been anyway.
That is 0.25 and 0.5 s of the traffic, so the target would be missed by a little even with room to spare.

## What was tried

| change | alone, it gave | verdict |
|---|---|---|
| A candidate asks for votes before its own log is flushed | In the simulator, 18 ms from noticing to serving, which is two flushes. Under load its log was never flushed, and cost a third. | Kept. It also [mends a stall](five-replicas.md#what-the-simulator-found). |
| Spreading a rejoin's log over 2 s ([the patch](failover-at-peak.patch)) | The median 0.3 s after the restart was 15, 14 and 45 ms, against 70 and 67. But 71,000, 71,000 and 88,000 were late, against 97,000 and 54,000, and two of those three runs were then slow for 2 to 3 s. At 3,000 a second the worst median was 15 and 29 ms, against 89 and 31. | Not kept. A full host must do the same work either way. |
| A follower's partners on one thread, as a leader's are | With the row above, 106,000 late, and a median of 79 ms while the node was away. | Worse. One thread then inherits a whole home with its payments. |

## Keeping leaders even

When one of a pair restarts, the other has the longer log in every shard, and wins every recovery election. It then led three times its share for the 5 s that the coordinator lets a node settle, and twice its share until the dead machine was replaced.
After a zone's loss at 30,000 a second, that cost 18,400 refusals.

- A machine that leads over twice the mean now gives shards back to a node that has been up for 1 s. The leader still waits for that node's probation of 2 s.
- Shards whose own node is away are shared out as soon as one machine leads a third more than another. The coordinator cannot see probation, so it sends both orders, and the leader obeys the first that it can.

## The refusals under random faults

Twenty random faults at 30,000 a second once refused 6.6%, on a host that stole 103 core-seconds. These are single runs of `e897bacf`, with six nodes on eight cores of a host that was building on its others.

| faults | rate | the median between faults, ms | result |
|---|--:|--:|---|
| random | 5,000 | 16 to over 200 | 2.3% refused, in the spells when the median was already high |
| random | 4,000 | 12 to 36 | none refused, and a p99 of 362 ms, as the earlier build had |
| a zone, then a reboot; twice | 4,000 | 14 to 23 | all served after 0.12 s, and after 0.32 and 0.67 s; none refused |

A later build, made without link-time optimisation, refused 1.5% at 4,000. Nearly all its checkouts were late before the first fault, against a fifth in the run that refused none.
So the refusals seem to follow the lack of spare cores. We have not bisected them, and a fault at the full rate is not ruled out.
In the slower reboot the coordinator lost its quorum too, and the other shards waited 0.4 s for its recovery election, since they must read the register.
A new coordinator also [made every node settle again](bugs/late-handback.md) before it evened leaders out, which is mended.

## What is left

- Spare cores. Nothing above can be judged against 15 ms until six nodes meet it with no fault.
- A killed process gives up its memory before its sockets, and nobody can tell meanwhile.
- A copyset of three puts a dead machine's whole load on two others, however large the cluster is.
- On one host each node sizes its threads for an equal share of the cores, even if it is the leader zone's only node.

## Two corrections from the long simulations

Evening leaders out while a machine is away also moved two on dedicated nodes, where the lost shards had already scattered. A wider tolerance still moved one, so only shared nodes are evened out.

On a link of 20 KB a second, acknowledgements alone filled the urgent class, and an overloaded node was taken for slow because its pongs queued behind them. Batching them hid that until the timing moved again. Pings now have a class of their own.
