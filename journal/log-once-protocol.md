# Logging a chain once: the protocol

**Problem.** On 80 nodes of one host, at 30,000 checkouts a second, no core is idle and the p99 is 60 to 110 ms, against a target of 15. Most of the time goes on socket writes and the turns that they cause.
[The rules](log-once.md) for logging a chain once held in a model. This page is about building them.

**Verdict.** It is built, as `up --log-once`, and stays off by default: a failover takes longer, and a stalled shard can stall others. On 80 nodes it brings the p99 from 57 to 37 ms, **which does not meet the target.** On 24 nodes or fewer it gains nothing that shows in the p99.

## Choices

| question | taken | the other options |
|---|---|---|
| Where does the rescue run? | In the winner of the election, before it makes a `Leader`. No step, read, verdict, backup or announcement can then come too early, and none of them needed a guard. | A recovering state in the leader would have touched every one of its parts. |
| How is an exact point written? | Its record's place in the entry takes the top 16 bits of the index. Tags, actions and messages keep their encodings. | A fourth field would have changed stored points. An action's number cannot be compared with a notice. |
| What if the verdict on an action that a record built on is lost? | The rescue orders the record after the last undecided write of the same row, item or dedup record. The fault-free path pays nothing. | The first rule kept settled actions indexed until their verdicts committed. Under load some verdict is always uncommitted. |
| Rescues and the close | One entry, which also empties the lease. So no leader meets half a rescue. | |
| How do shards learn fates, with no notices? | Each record's header says how far its shard has committed, and the chain says so of its home. Owners are asked after 136 ms. | Asking a listener, as eager shards do: it hears of nothing either. |
| When is a lazy entry flushed? | When a barrier, a watcher or another shard's listener needs it, and otherwise at the first tick after 20 ms. A home's own actions are lazy too, so a start shares its intent's flush. | A timer of its own would be one more wake-up. |
| Which carriers are leased? | Those that a step has wanted in the last 2 s, and that show a new commit within about a second. | Leasing all would make every failover wait for every group. |
| How are exceptions kept? | As ranges of places in an entry. They stay for good, and travel with every descriptor. | A list of points came first. A busy shard would have added some kilobytes with each failover (estimated). |

## What the model left out

- **Hidden dependencies.** Only linked, plain handlers that succeed are stamped. Stamping pauses while a discard, a change of the shard's keys or an expiry of rows is unsaved.
- **Backups and splits** needed no waiting. A capture flushes its own log, and there is no leader to capture before the close. A restore keeps only the exceptions.
- **Overrides have no epoch.** A record names its shard's commit index, and is rescued only into a log that has that much. So an overridden shard never gets a record without what it built on.
  An overridden *carrier* that loses work may lose records and fences with it, and a shard that was waiting for it then goes on without asking for `--accept-data-loss` itself. The manual says so.
- **The stall after a power cut is not removed.** A few dedicated carriers of five replicas were not built.

## Counts

For one checkout, in the simulator: 80 nodes, 400 instances, 25,000 a second, and no failures, reads or ingress hops.

| messages | eager | logged once |
|---|--:|--:|
| the chain's hops | 6.98 | 6.98 |
| appends and acknowledgements | 15.47 | 3.52 |
| notices, and questions for them | 5.85 | 0.10 |
| pings and heartbeats | 0.80 | 0.80 |
| log entries, on all replicas | 13.2 | 3.3 |
| KB sent; KB logged | 9.0; 9.8 | 22.6; 17.0 |

So what is left is the hops and about one entry at the home. The protocol has little more to give.

## Where the time goes

`tools/scripts/where-time-goes.py`, with and without `-once`, in turns: 30,000 a second for 8 s on 27 cores. This build also gives each node cores of its own, which the runs further down did not.
The host's other tenants disturbed the first round. None was refused, no leader changed, and every answer was right; the books were not read. The limit is the flush of 8 ms and eleven hops, about 9 ms.

| nodes | | p50, ms | p99, ms | writes | cores: user / kernel / idle, % | hops; flush; replication; barrier (p50 / p99) |
|--:|---|---|---|---|---|---|
| 3 | eager | 11.4; 10.8; 10.7 | 36.3; 13.2; 12.8 | 3.9 to 4.5 | 48 / 19 / 33 | 1.0 / 2.1; 8.9 / 9.5; 0.1 / 0.8; 0.1 / 0.5 |
| | once | 11.2; 10.8; 10.9 | 13.5; 12.8; 13.0 | 3.6 to 3.9 | 48 / 18 / 34 | 1.1 / 2.1; 9.1 / 10.0; 0 / 0.5; 0 / 0 |
| 12 | eager | 11.8; 11.1; 10.5 | 21.0; 12.8; 12.0 | 10.8 to 12.1 | 60 / 32 / 8 | 1.0 / 2.0; 8.8 / 9.4; 0.2 / 0.8; 0.1 / 0.4 |
| | once | 11.1; 10.5; 10.6 | 13.2; 12.1; 12.1 | 8.8 to 9.2 | 61 / 31 / 8 | 1.0 / 1.9; 8.9 / 9.4; 0 / 0.7; 0 / 0 |
| 24 | eager | 12.5; 11.2; 11.1 | 18.4; 14.4; 14.0 | 15.3 to 16.1 | 52 / 41 / 7 | 1.1 / 2.4; 8.6 / 9.3; 0.5 / 1.1; 0.1 / 0.5 |
| | once | 11.5; 10.5; 10.7 | 28.2; 13.1; 14.7 | 10.7 to 11.1 | 57 / 37 / 6 | 0.9 / 1.9; 8.8 / 9.5; 0 / 0.8; 0 / 0 |
| 80 | eager | 48.0; 31.0; 31.1 | 128; 57.2; 57.2 | 15.3 to 17.5 | 54 / 46 / 0 | 10.0 / 25.9; 10.0 / 17.3; 2.7 / 11.1; 0.2 / 9.7 |
| | once | 29.5; 21.2; 20.8 | 91.0; 37.3; 36.7 | 11.9 to 12.8 | 58 / 41 / 1 | 5.4 / 13.5; 10.4 / 15.5; 0 / 4.9; 0 / 0 |

The last two columns are of the third round. **What stands in the way on 80 nodes is the cost of a turn.** They make as few writes as the floor's 13, but no core is idle, and a thread waits for one 2.8 times as long as it runs.
User code alone takes 510 µs a checkout there, about twice what the whole checkout takes on three saturated nodes. The likely cause is that each turn finds its caches cold; that was not measured.

## Each change alone

80 nodes on 27 cores of an otherwise idle host, in runs of 5 or 6 s: the p50 / p99 to the gateway in ms, and socket writes a checkout. The cluster's cores were full in every run, at 20,000 a second too.

| | 30,000 a second | 20,000 a second |
|---|---|---|
| the first build, eager | 58 / 111, 52 / 107, 52 / 99; 14.3 to 15.0 writes | |
| the first build, logged once | 43 / 141, 39 / 94, 35 / 73; 10.9 to 11.6 | |
| a later, calmer host: eager | 66 / 205, 34 / 62; 14.1, 16.9 | 20.8 / 32.6; 21.5 |
| logged once, with the home's commits riding on chains | 32 / 159, 24 / 43; 11.6, 12.6 | 15.2 / 22.8; 15.0 |
| and a run's end waits 4 ms for the next call's flush (kept) | 23 / 40, 24 / 48; 12.6, 12.4 | 14.8 / 22.8; 14.7 |
| and a home seals for calls at most every 1.5 ms (dropped) | 23 / 41, 25 / 45; 12.5, 12.3 | 15.3 / 22.7; 14.5 |

- The first run of the later host was its first of all, and slow both ways.
- Sharing the end's flush saves 0.9 messages at 20,000 a second, and no latency that these runs can show. Late turns already merge entries on a full host. It is kept for the counts.
- The home's commits were not timed alone. Half of the 80 nodes have no home, and without that news each would ask all 40 homes several times a second (estimated).
- **Wrong guess:** that CPU would fall with the writes. It stays at 0.88 ms a checkout, which is all that there is. A node with time to spare takes smaller batches, so the saving shows as shorter queues.
- In a profile of the run that logs once, system calls have 40% and sending alone 21%. Copying memory has 5%, so the larger chains are not what stands in the way. Deltas between a chain's outcomes would save two fifths of the added bytes (estimated), and were not built.

## A failover

`skylark bench faults --faults killed,power-cut --rate 6000`, three runs each way, in turns. Every answer was right. A *miss* is a tenth of a second in which over 1% of the checkouts never reached the gateway.

| ms | eager | logged once |
|---|---|---|
| 6 nodes, the hot flight's machine is killed: the p99 of the worst tenth of a second | 61, 51, miss | miss, 76, 83 |
| 80 nodes, the same | 58, 55, 58 | 65, 63, 75 |
| 80 nodes: the p99 from the kill until 2 s after the restart | 30, 21, 22 | 20, 16, 19 |
| five replicas, every machine is killed and all but one return: the hot shard serves again after | 277, 264, 273 | 382, 352, 375 |

One death costs 10 to 25 ms more, as estimated. A power cut costs 100 ms more, since each shard then waits for the slowest carrier's recovery election.

## On real processes

`UP_FLAGS=--log-once tools/independent/run` passed `short`, `crashes`, `overlaps`, `exact-rollback`, `awaited-steps` and `backup`.
`splits` and `planned` gave no wrong answer, and failed on conduct in just the same way with the setting off: a `grow` found no ingress just after every node had been killed, and after a growth one machine led 6 instances and the others 10.
