# One bad link

**Problem.** With the link between two well machines cut, no leader moves, since each end has one accuser. Their shards commit,
but every chain that must cross the link waited until it was mended: a p99 of 11 s on ten real machines. Links between copysets
carry no pings, so nothing even noticed those.

## Options

Only the chosen one was built.

| option | why, or why not |
|---|---|
| Move the leaders off one end. | It costs a handover for each shard, and the ingress at that end still cannot reach the other. |
| Send a resent chain by another way. | Every chain that crosses the link would still wait for one timeout. |
| Every node pings every other, and all share a table of links, as in RON (2001). | It costs by the square of the cluster, and idle nodes could not sleep. |
| Relay once a link has been silent for some time. | A dead peer or an overload trips it, and a slow link does not. |
| **Race a late probe against one through a third node, and follow the winner.** | Chosen. It is SWIM's indirect probe (2002), used to choose a route and not to clear a suspect. |

## How it goes

- **No timer.** A route is looked at when a message is sent on it. One message in 16 takes a probe along, ten a second at most, and
  the echo waits for a write that is made anyway.
- **A race.** If a probe is 20 ms old, the next goes both directly and through a node on a third machine, drawn anew each time. The relay wins if
  the old probe is still out 20 ms after the relay could have made its round trip twice. A fault in either node, or in all links,
  delays the longer way at least as much. So being wrong costs a few probes, which grow rarer, down to two a second.
- **A relay is watched in the same way,** and loses to another or to the direct link.
- **The return** needs 2 s in which every direct probe came back promptly, doubled by each relapse. The probes go through the
  connection itself, so one that TCP has not yet revived cannot pass.
- **One hop.** A relay takes a parcel only from its origin, and sends it only to its end.
- **Raft and pings are never relayed,** though [rejoining is](bugs/cut-link-and-restart.md). Either follower makes a quorum already. So most bytes are never carried twice,
  health and failover see what they always saw, and a leader that is cut off from both followers is still replaced.
  The price is that the shards which span the link have no replica to spare until it is mended.

What the link swallowed before the switch is sent again as after any loss. To send it sooner, a node would have to keep a copy of every message.

## Figures

In the simulator, with six machines and 1,000 checkouts a second, and each fault twice. Times are from request to gateway, in ms.

| round trips | fault | usual p99 | p99 from 2 s on, and through the mending | the slowest, all in the first half second |
|---|---|--:|--:|--:|
| under 1 | cut | 12 | 12, 12 | 849, 827 |
| 2 to 14 | cut | 62 | 64, 64 | 2,332, 2,261 |
| 2 to 14 | 5% loss | 62 | 63, 64 | 245, 251 |
| 2 to 14 | 100 ms of delay each way | 62 | 63, 64 | 252, 153 |

None was refused. With no fault, a node among 400 instances has 2,159 messages and 2,215 turns a second, where it had 2,122 and 2,193.
Idle, it has 53 and 43, where it had 52 and 42.

On real processes under nftables, on a host that others were building on, the log told of the detour 55 to 150 ms after the cut.
In `skylark chaos cut-link`, where the gateway takes 200 ms, the p99 after each cut was 228 ms. With detours switched off it was over 3 s.
At 3,000 and 5,000 a second the slowest checkout of each cut took up to 3 s. Those runs also had refusals, some before any cut, and one had
changes of leader, so they say nothing of the target. That needs separate machines.

## Needless detours

A node that loses packets has its connections stall one at a time, and each stall loses a race. One node cannot tell that from a bad link, and the detour does avoid that stall.
The harm was that each counted as a relapse, so detours outlived the fault. The figures are from the simulator, with 5% loss.

| option | the last detour ends, after a node's fault of 10 s (eight seeds) | p99 while one link stays lossy for 30 s |
|---|---|--:|
| Every relapse doubles the probation. | 2.3 to over 20 s later | 13 ms |
| None does. | within 3 s (one seed) | 106 ms |
| **A relay that loses a race clears the link's relapses.** | 2.3 to 2.5 s later | within 1.5 times the usual 12 |

Routes change as often as before, 27 to 50 times in those runs. Load alone started no detour in the simulator, nor in 15 s at 40,000 a second on one overloaded host.
So the flapping that was reported under plain load has not been reproduced, or explained.

## What we got wrong

- Probation was at first a count of probes. A link with little traffic has few, and kept its detour for far longer than was meant.
- **One thing did rely on the order of a link.** A replaced replica judged whether its data could go by cuts that it had from gossip, which might come after
  the word to retire. The probes shifted a story's timing, and the replica dropped the only copy of acknowledged work. That word now carries the cuts.

## Not solved

- A relay is chosen by chance, and kept while it is within 20 ms. Across distant sites it may not be the nearest.
- A link that is slower by less than about 40 ms and twice the detour's round trip is not gone round.
- What nodes ask each other outside the protocol, such as their counters for `/metrics`, takes no detour.
