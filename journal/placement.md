# Where leaders go, and when they stay

**The problems,** all found at `499d1cdc`:

- In a storm of faults one node came to lead 30 of 31 shards. A node that was back led nothing for 5 s, and each crash doubled its probation.
- A busy node waited five times as long for a silent peer, so a pause was noticed after up to 295 ms.
- On 80 crowded machines, leaders changed 340 times in 50 s with no fault.
- Nobody had counted what pings and probes cost among 80 nodes, or measured whether the hot flight overloads its thread.

[gray-failure.md](gray-failure.md) has the design that this changes. No rule of voting or recovery changed.

## Crowded machines

`faults/starved.rs` in Skylark's simulation, and `tools/scripts/crowd-hosts.py` on real processes, stop each node for spans from a Pareto distribution. A *crowded* node runs for 50 ms between stops of 6 ms or more.
A *starved* one runs for 20 ms between stops of 15 ms or more. One stop in a hundred is ten times the shortest. These are guesses at a crowded host: no trace of the real machines' stops was kept.

The old rule compared two leaky buckets, which drain in a second or so. Whichever machine was in a bad spell looked four times as slow as a peer that was between two. It lost its leaders, and got them back 3 s later.

**The rule now: a peer is slow if it is late now, and over the last minute has lost four times as much as the median of the others.** It stays so while it is still late and twice as bad.
Among quiet machines the others have lost nothing, so the verdict is as quick as before. A quarter of the others' lost time is also added to the patience with silence, since frequent delays foretell longer ones.

| changes of leader on 24 simulated nodes: the first 10 s + the next minute, for three seeds | before | after |
|---|---|---|
| all crowded | 3 + 11; 1 + 7; 12 + 2 | 2 + 4; 1 + 3; 8 + 0 |
| each starved for 2 s in 12 | 29 + 59; 23 + 62; 21 + 81 | **15 + 4; 16 + 4; 21 + 4** |
| one in three starved, the rest crowded (8 moves are right) | 19 + 19; 10 + 23; 28 + 17 | 18 + 12; 8 + 19; 12 + 14 |
| one in three starved, the rest quiet (likewise) | 8 + 0; 8 + 2; 8 + 2 | 8 + 0; 10 + 2; 8 + 4 |
| one in three crowded, the rest quiet | 2 + 12; 4 + 6; 5 + 16 | 2 + 11; 3 + 7; 4 + 9 |

So it ends the flapping among machines that are alike. **Where one machine is only somewhat worse, it gains little,** and why has not been traced.

| each part left out: 12 simulated nodes, one seed | all parts | the minute's record | staying slow while late | the added patience |
|---|---|---|---|---|
| each starved for 2 s in 12 | 4 + 0 | 5 + 12 | 4 + 0 | 4 + 2 |
| one in three starved, the rest crowded (4 moves are right) | 4 + 0 | 4 + 4 | 7 + 11 | 4 + 0 |

| 24 real nodes on four cores, each starved for 2 s in 12; 500 checkouts a second for 50 s, in turn | before | after |
|---|---|---|
| changes of leader | 109; 85; 96 | **19; 7; 9** |
| p50 in ms | 49; 61; 43 | 53; 49; 44 |
| p99 in ms | 427; 463; 301 | 609; 485; 395 |

- **The p99 rose, by 5 to 43%.** Probably that is because a stall that used to cause an election is now waited out. What is saved is the elections, and with them the rewound checkouts.
- **The goal of five changes a minute on 80 machines is not shown.** Scaled from 24 nodes, the harsher patterns still give more. Many come in the first seconds, before the nodes know their hosts.
- **On 80 real machines it is missed: 21 to 32 changes in 36 s,** where there had been 200 to 400 a minute. All were among the eight machines that also ran generators, shared copysets, and lost 10 to 65% of their cores to their hosts by turns.
  Their shards were handed to and fro, one twice within half a second. A leader that is found slow accepts a successor that is itself on probation. A pause that grows with each handover for slowness might end that, and was not tried.
- **Stops of under 20 ms move nothing.** A lower threshold was not tried: the hot shard's own long turns look the same, and a move doubles another node's load.

## Leaders go back

| rule | before | now |
|---|---|---|
| The coordinator proposes a return | after 5 s, or 1 s if one machine led twice its share | when the node's replicas have been caught up for 1 s, or after 5 s |
| Probation after a crash, a stop, or a silence of a second or more | 2 s, doubled by each relapse | 1 s |
| Relapses are forgotten after | 15 s | 60 s, or at a crash |
| Shards return | all at once, or to a zone in four batches | a quarter at a time, 250 ms apart, and a node's own before guests |
| A slow node hands over | all at once | a quarter at a time, 25 ms apart, and guests first |
| Evening out counts | shards | instances, so that two shared shards that fell to one follower are divided |
| A busy node waits 600 ms for | any answer | only a peer that still sends |

Three real nodes on four cores at 7,000 checkouts a second met three kills and three pauses of 2 s, in turn. It is one run of each, and the second had batches 500 ms apart.

| | before | after |
|---|---|---|
| both peers have noticed a pause, in ms | 261; 360; 310 | **135; 137; 127** |
| leads again after a kill, in s | over 5, three times | **2.3; 2.3; 2.3** |
| leads again after a pause has ended, in s | over 5; 4.9; 4.9 | **1.3; 1.1; 1.2** |
| p50 and p99 of the run, in ms, with clients that stay at a sick ingress | 103 and 5,308 | 18 and 3,195 |

**Handing over in batches has a price.** A simulated node with ten shards that runs a fifth of the time made 5,220 checkouts late when it gave all up at once, 11,040 with batches 60 ms apart, and 9,450 with 25 ms.
A node that leads one shared shard has one batch, and pays nothing.

Elections still favour the follower that is sent entries first. Making each shard's successor its prompt follower would mend that, but a node with several shards would then write promptly to two peers, and not one. It was not built.

### What went wrong

- With a return after 250 ms of being caught up, a replica that an override had left out led again within a second of its link's mending. That is safe, but no gain, and it is 1 s now.
- The 5 s had hidden a race in young clusters: the coordinator heard of a stopping node's successor before it heard of the stop, and handed the shard back. A node now reports its stop before it hands over.
- A slow disk's verdict outlasted the fault by 5 s, which with batches broke the limit on the whole return. Its own threshold for recovery is gone.
- Evening out first used up the batches that a node's own shards needed.
- The new timing met an old flaw. A follower repeated its pre-vote each third of a turn, so it asked at the very moment that its rival's turn began, and they split the vote. It is three tenths now.
- It met another: a node that had not heard of a growth answered a search of the new shard with "not found". It now sends the client elsewhere.

## What watching costs

Counted in the simulator, with 400 instances in 80 shared shards, for one node and one second. A write is counted for a kind of message only if nothing of a later column left on that link at the same moment.

| at 30,000 checkouts a second | pings and answers | probes and echoes | the coordinator's statuses | all else |
|---|--:|--:|--:|--:|
| messages, before | 209 | 391 | 3 | 9,900 |
| messages, after | 209 | 82 | 3 | 9,870 |
| writes, before | 145 | 304 | 1 | 8,400 |
| writes, after | **16** | **71** | 1 | 8,350 |

So watching took 450 writes a second, or 1.2 a checkout, and takes 88, or 0.23. A node's turns fell from 13,800 to 13,360. The simulator's threads are never busy, so it batches less than a real node. An idle node makes 40 writes and 66 turns a second, as before.

- **Probes cost twice what pings did.** An echo may wait until 3 ms after its link's last write, but among 80 nodes most links have been idle for longer. A thread's healthy routes now share 50 probes a second.
  So a slow link among 80 nodes is noticed in 1.6 s, and not 0.2. A cut one is still probed at its first repeat.
- The same echoes pace a congested link's writes, which was nearly overlooked. A route whose echo was 6 ms late is probed as before for 2 s. That rule came after the count, and does not apply at the simulator's delays.
- **Pings and their answers now wait for a write that is made anyway,** for 3 ms at most.

## Is the load uneven?

Skylark's usual traffic, with a fifth of the checkouts on one flight, at 2,000 a second on real nodes with one shard each. The figures are the busiest node's over the median node's, from `/v1/counters`, in one run each.

| nodes | messages received | bytes received | writes | CPU | the busiest node's messages a second |
|--:|--:|--:|--:|--:|--:|
| 3 | 1.00 | 1.00 | 1.00 | 1.00 | 10,900 |
| 12 | 1.04 | 1.07 | 1.05 | 1.03 | 5,700 |
| 80 | 1.66 | 2.29 | 1.78 | 1.10 | 2,100 |

The nodes shared five cores, which evens out their CPU, so go by the counts. On 80 real machines the hot flight's node had computed 1.8 times as much as the median.

**So neither moving leaders by measured load nor splitting a chosen shard was built.** On 3 and 12 nodes there is nothing to even out. On 80 each node leads one shard, so a move only doubles another's load, and the busiest
has under two fifths of the messages of any node among 12. Its excess is mostly the one flight, which no split divides. The collapse that was blamed on that flight has not come back with [shared shards](shared-shards.md).
A shard for a hot range would matter for a flash sale on many nodes, once that thread is the first to fill.

## Not done: later services in the shared shards

A service that is added later still has shards of its own. The layout could take one: its instances would name shared roots, and `owner_of` already follows a root's splits. Three things stand in the way.

- A cluster that began with only workers' services has no shared shards, so the first manifest would have to found them.
- A running leader would gain a service, and perhaps its first homes, where today a new service always comes with new shards.
- A home's bound on its runs, and `remote/rollback.rs`, do not tell services apart. Workers' services are where one's slowness must not hold up another's.
