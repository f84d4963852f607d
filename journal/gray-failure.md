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

A ping visits every thread before it is answered. So one wait covers silence, a stuck thread, starvation, delay, loss and a cut in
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

- One bad link between two well machines moves nothing, since each has one accuser. Their shards commit, but chains between them stall.
  Links between copysets are not watched at all.
- A stall of 120 to 300 ms on a quiet host, as when TCP waits to send a lost packet again, used to be waited out. It now costs an
  election, and so a flush's worth of payments.
- A handover stalls its shard for three flushes, so a slow disk and a return each cost some 600 late checkouts, and not none.
