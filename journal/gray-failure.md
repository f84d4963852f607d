# Dead, silent and slow machines

**Problem.** Each shard watched its own leader, and only for silence. A frozen machine cost 300 to 450 ms. A slow one cost as
long as it was slow: at only 5,000 checkouts a second, 8 s of running a fifth of the time had 11,000 refused, and 100 ms of delay
17,000. And at ten heartbeats a second, 400 idle shards come to 16,000 messages a second.

## What is watched

| option | why, or why not |
|---|---|
| Each shard times its own followers. | It costs by the shard, and shards on one machine would disagree. |
| The coordinator collects reports, and orders moves. | It is slower by two hops and a round, and its own machine may be the slow one. |
| A node reports its own health. | A machine with a bad network feels fine. That gap is what Huang and others (2017) call gray failure. |
| Two leaders at once, as in Copilots (2020). | It hides one slow replica entirely, but runs every step twice, and an outside call must have one owner. |
| **Nodes ping those with which they share shards.** | Chosen. As in CockroachDB's store liveness, one exchange speaks for all the shards of a pair. Unlike there, it grants no lease, so no answer depends on it. |

A ping is answered only if no thread is stuck. So one wait covers silence, a stuck thread, starvation, delay, loss and a cut in
either direction. Only the disk needs a figure of its own, which the follower compares with its own flushes.

Raft's heartbeats are not switched off for quiet shards. Its clock runs ten times slower while the pings are answered, which
needs no message for going to sleep or waking, and leaves a backstop. 400 idle shards on 12 machines now send 1,900 messages a second.

## What is done about it

An election loses the leader's unsaved work, and closed its open payments until [calls outlived their leader](doubt.md#testimony). A handover costs neither. So only a leader
that cannot be reached is voted out. A slow one is told in the pings, and hands over once both followers say so.

- **Slowness is relative** to a peer that is fit to lead. So nothing moves when all are slow, and overload cannot chase the leaders onto one machine.
- **One pause is one sample,** and no sample is enough alone.
- **Probation** is 2 s, and doubles with each relapse. A machine that is slow only while it leads is tried ever more seldom.
- **A dead machine's shards are dealt out** in turn to its two fellows, partners together.
- **One bad link** moves nothing, since each end has one accuser. It is [gone round](bad-links.md).

## How soon to suspect

Patience is three times the longest harmless wait lately, and at least some floor. In the simulator we harmed a payment leader's
machine for 3 s, which about half of the checkouts needed, and separately paused some node five times a second for two minutes, for up to 200 ms.
Each fault's cell has the late checkouts and the unresolved payments, scaled to 30,000 a second, as the mean of four seeds.

| floor | frozen | runs a fifth of the time | 100 ms of delay | changes of leader from the pauses |
|--:|--:|--:|--:|--:|
| 30 ms | 1,100 and 90 | 2,100 and 67 | 1,000 and 0 | 26 |
| 60 ms | 1,600 and 90 | 4,800 and 0 | 1,500 and 0 | 24 |
| **120 ms** | 2,600 and 82 | 5,300 and 0 | 9,300 and 0 | 0 |
| 300 ms | 5,900 and 75 | 38,500 and 0 | 20,600 and 0 | 0 |

Quicker suspicion saves waiting in proportion, and saves no payment: a silent leader leaves one flush's worth in doubt whenever it is
replaced. It costs payments once it takes a live leader for dead. We chose the lowest floor that moved nothing needlessly.
It is two fifths of `election_ms`.

Real processes were kinder than those pauses. Three clusters of six, with floors of 30, 60 and 120 ms, ran side by side for 15 minutes at
1,000 a second, on 32 cores with a load average of 100 to 270, mostly builds at idle priority. None had an election. So a lower floor
may well do on good hosts. This has not been measured on separate machines.

## Busy is not unwell

A ping used to queue behind data: up to 32 MB in its link, past which it was dropped, then the kernel's buffers, and then the mailbox and
the turn of one thread after another. Ten real machines, offered 120,000 a second, had 130 to 300 elections in 8 s with no fault.

| option | why, or why not |
|---|---|
| Any byte from a peer is a sign of life. | Not built. It would stop elections and not handovers, and a deaf node sends bytes too. |
| A second connection for what is urgent. | Not built. Acknowledgements would lose the writes that they share with entries. It would pass the kernel's queues, but those can be kept short. |
| Decode work lazily at the receiver. | Not built. Decoding is cheap beside handling, so a socket is emptied and the queue forms in a mailbox. |
| **Three classes on one connection, and two queues in a mailbox.** | Chosen (`priority.rs`). The kernel holds 64 KB unsent. Each write takes all that is urgent, and 128 KB each of entries and of work. |

Catching up has no class of its own, since a new entry that passed it would be rejected. All entries share one, and work gets as much of the link.

**A ping no longer visits the threads.** Five short turns in a row still add up to slowness. Each thread shows the main one that it
is getting on, and a node answers nothing while one has not for 300 ms. We first asked that each *turn* end within 120 ms. With 36 threads
on six crowded cores, that had nodes called unanswering 106 times in one run, where the old build had 17.

**Bounding the mailbox did not bound the turn.** A leader whose log lags holds work back, and all of a thread's leaders worked theirs off in one turn, for up to 75 ms of
CPU. A turn now takes 512 such pieces. Twelve nodes of one thread on twelve cores, 400 shards, 60,000 a second offered for 5 s, of which 40% were answered;
two runs each on a host that others were building on, with a draft of the new admission:

| a turn takes | peers found unwell | changes of leader | CPU for an answer, ms |
|---|--:|--:|--:|
| everything | 14, 18 | 67, 0 | 0.43, 0.29 |
| 2 ms of its mail, and all held work (one run) | 16 | 100 | 0.46 |
| 2 ms, and 2,048 pieces | 4, 13 | 0, 66 | 0.47, 0.39 |
| **2 ms, and 512 pieces** | 0, 0 | 0, 0 | 0.61, 0.51 |

Smaller batches cost CPU, and with the old admission, which refuses by delay, about a third fewer were answered. One of that build's three runs
still moved a node's leaders and back, while the host held even the generator up for 300 ms. Six nodes on six cores had 2 changes of leader before, with one thread each, and 6 with three; then none.

**A wait counts against a peer only when it is 20 ms over the usual,** not 10, and then in full. Raising the allowance alone made a starved
machine cost 8,000 late checkouts in the simulator. This way it costs 5,800, as before.

**A node gets leaders back only when it has caught up,** which its answers say. Each shard used to look at its own follower alone.

The simulator has the same classes, and two ways to overload a node: `CostlyWork` and `NarrowLinks`. The sweeps use both.

## A busy node finds nobody slow

Load still moved leaders: up to 80 in a run on ten machines, and over 130 with a whole cluster on one core. There the busiest nodes' main threads got a sixth of the core, so each turn took 20 to 50 ms.
Their peers found them slow, took their leaders, and were found slow in turn.

| option | why, or why not |
|---|---|
| A thread and a connection for pings alone. | Not built. It would also hide a machine whose cores another program has taken. |
| Higher limits. | Not built. No figure suits both one crowded core and a machine that runs a fifth of the time. |
| The accused says that it is busy. | A starved machine is busy too. |
| **The accuser must have time to spare.** | Chosen. It could not take the work otherwise. If the slow one does hold up the cluster, the others soon have time. |

A thread is busy when the time it ran, and twice the time it waited for a core, come to nine tenths. The wait matters: on one core, the lightest node ran for 5% of the time and waited for 50%.
Our first limit was two thirds. But real machines were there at 20,000 a second, a fifth of what they could do, since batches grow with the load.

No leader has moved since while a surge lasted, on one core or on ten machines. Leaders did still move in other runs, once as an overload's backlog drained. It was always by handover, and nothing was lost:

- On one set of machines, links stalled for 120 ms or more now and then, and a node handed over its 40 shards and took them back. Demanding two stalls would break `lossy_node.rs`, so it stays.
- At three quarters of the highest rate, a machine that was losing a fifth of its time to its host did the same.
- A cluster that starts with 20 ms of delay on every link finds some peers slow in its first seconds.

The story for this rule found another fault. A quiet leader counted Raft's ticks only when it ran, so on a starved node its rare heartbeat came later than its followers' timeout. It now counts those that it missed.

## Lost packets stall one link at a time

On ten real machines, with 5% of one node's outgoing packets lost for 6 s, the p99 stayed near 250 ms for 3 s, and the second time throughout. Each timeout of TCP
made one follower call the node silent for a moment. An election needs both at the same moment, and a complaint of silence, or a probation, asked for no handover.
The first time the two coincided after 2.5 s. The second time they did after a second, but the node won 13 of its 40 shards straight back, and then kept them to the end.
We take it that its log was the longest: its late entries reach a follower during the election, and a rival with a worse log makes it stand at once.

| option | why, or why not |
|---|---|
| A node on probation does not stand. | It may have the only log that can win, and this would not shorten the first 2.5 s. |
| Any probation counts as a complaint. | On a network that is bad everywhere, all three are on probation, and leadership would go round and round. |
| **A probation counts if the accuser's other peers have been well since.** | Chosen. Two of three cannot both be singled out by the third, and the move is a handover, which loses nothing. |

At first we asked only that the others be well now. Then of three that had all been unwell, the one whose probation ended last lost its shards.
**On real machines it did not help.** Pings travel on busy links, where the next packet reveals a loss at once, so the followers saw almost nothing. The p99 stayed at 260 ms for all 6 s, with nobody refused.
Lowering TCP's least timeout on the links to 20 ms gave 237 against a usual 39, and no change under load. We have not found where the 200 ms remain; the connections to the gateway are one suspect. Such a node also causes [needless detours](bad-links.md#needless-detours).

## Figures

In the simulator, where processors are never busy. Late is over 15 ms to the gateway, scaled to 30,000 a second on six machines.

| fault | late | must reach | unresolved |
|---|--:|--:|--:|
| killed | 700 | 4,500 | 90 |
| frozen, cut off, or cut one way | 3,200 | 7,500 | 90 |
| runs a fifth of the time | 5,700 | 30,000 | 0 |
| syncs of 500 ms | 700 | 30,000 | 0 |
| 100 ms of delay | 12,600 | 30,000 | 0 |
| 5% loss | 2,900 | 30,000 | 120 |
| taking the leaders back | 400 to 700 | | 0 |

None was refused. A rolling restart had a p99 of 12 ms, and twenty random faults 134. Each is one seed, and loss varies most from seed to seed.

`skylark bench faults` has the same rows for real processes. We ran it at 30,000 a second only on a host that others were
building on, where the p50 was near 15 ms with no fault, so its counts of late checkouts mean nothing. The wait through each fault does:

| fault | p99 of the worst 100 ms | back to the usual after | refused | unresolved |
|---|--:|--:|--:|--:|
| killed | 74 ms, apart from the unresolved | 0.1 s | 0 | 54 |
| frozen | 288 ms | 0.3 s | 0 | 43 |
| cut off | 258 ms | 0.3 s | 0 | 42 |
| runs a fifth of the time | 862 ms | 0.9 s | 0 | 0 |
| 100 ms of delay | 868 ms | 1.2 s | 0 | 0 |

With 400 shards on 12 machines, at 4,000 a second on the same host, the worst 100 ms had a p99 of 43 ms for a kill, 246 for a freeze
and 44 for a slow disk. A rolling restart had a p99 of 21 ms, with none refused or unresolved.

## What we got wrong

- **The return cost more than the fault.** The simulator could not show it. On real processes at 30,000 a second, a machine that
  came back raised the others' p99 to 0.9 s after a kill, and 1.6 s after a freeze. Raft sent it every shard's backlog at once, and
  its ingress let in three seconds of requests. With a small window for a follower that is far behind, and a limit on an ingress that
  has been away, those became 72 and 121 ms.
- Patience was at first learned only from waits that had not ended in suspicion. On a network whose round trip exceeded it, none ever did.
- Followers that found everyone silent complained of the leader, and so a sudden delay on all links unseated every one.
- A learner has no election timeout, and so followed a reachable node for ever after it had ceased to lead.
- The coordinator handed shards back to a node that had just given them up in order to stop.

## Not solved

- A ping cannot pass a queue in the network itself, or one frame of many megabytes. A link that an overload delays there looks slow.
- A stall of 120 to 300 ms on a quiet host, as when TCP waits to send a lost packet again, used to be waited out. It now costs an
  election, and so a flush's worth of payments.
- A handover stalls its shard for three flushes, so a slow disk and a return each cost some 600 late checkouts, and not none.
