# On real machines

One host hides the network, and a fault there is never silent. So we ran on up to 80 virtual machines of 8 cores, once with a
process for each instance and again with one node a machine. [scaling-shared-nodes](scaling-shared-nodes.md#real-machines) has the present
results, and [scaling-by-process.md](scaling-by-process.md#real-machines) the earlier ones. This is what the runs taught.

## With one node a machine

The new shape was tuned on one host, and first met a network at the end. No answer was wrong. None of what follows is mended.

### A lightly loaded node has too many threads

Ten machines with 5 shards a service at 3,750 a second have the load of 80 at 30,000. Single runs of 10 s at `a2562f1`, with
switches that were not kept:

| | CPU, ms | writes | messages | floor, p50 | to the gateway, p50 | ratio |
|---|--:|--:|--:|--:|--:|--:|
| the defaults: five threads | 3.03 | 20.5 | 38 | 19.1 | 24.4 | 1.28 |
| the same, with `load --gentle` | 2.87 | 17.9 | 34 | 19.6 | 23.7 | 1.21 |
| never spinning | 2.61 | 18.3 | 37 | 20.1 | 26.8 | 1.33 |
| never spinning, `--flush-depth 4` | 2.24 | 16.2 | 29 | 18.3 | 25.6 | 1.40 |
| never spinning, and 150 µs of rest for each write | 2.67 | 14.9 | 39 | 17.4 | 25.1 | 1.44 |
| **never spinning, `--threads 1`** | 1.60 | 15.6 | 36 | 19.2 | 24.0 | 1.25 |

The main thread was always busy, so we took spinning for the cost. It is a seventh. The larger part is handing each message to a
thread that sleeps, and back. The number of threads follows the cores, and would have to follow the load. We left the default, since a busy node needs them.

### Overload

Ten machines, 5 shards a service, even traffic, single runs of 6 or 8 s from a cold start, in thousands a second:

| build | offered | answered | the admitted, p50 / p99 ms | new leaders |
|---|--:|--:|--:|--:|
| `a2562f1` | 150 | 30 | 29 / 60 | 0 |
| `680cb63` | 70 | 34 | 78 / 4,649 | 19 |
| `680cb63` | 110 | 12 | 55 / 2,402 | 16 |
| the same, with a window that aims at twice the distance, not 1.25 times | 110 | 32 | 93 / 2,012 | 5 |
| the same, with a target of 150 ms, not 22 | 110 | 53 | 206 / 3,127 | 0 |
| that, and 100 µs of rest for each write | 110 | 34 | 212 / 2,204 | 6 |

The first row looked like a window that is too narrow: a chain takes 30 ms here with no queue, which is already past the target.
But no wider one came near the 91,000 of the old shape, and single runs differ too much to choose among them. Two more causes showed.

- **A home shares its thread** with the payment and confirmation shards of the same keys. The busiest thread of such a machine was 70% busy at
  10,000 a second. They used to be three processes.
- **A busy machine is taken for an unwell one.** Its leaders move to a fellow that has a home already. Those that cannot
  drain step down, which leaves payments unresolved: 153 in the second row, with no fault.

### A mended disk cost more than the slow one

While a disk is slow its machine falls behind, until 32 MB wait on a fellow's link to it. The other fellow then finds it well and hands its leaders back,
while the first still finds it slow. At `3d6e2a7` that lasted 53 s, and the leaders went back twice, for 5 s and 14 s with a p99 of 2 to 4 s.
We hoped that pacing the catching up (`324c878`) had mended it, but it came again in one of two runs at `e872a2e`. We infer that chains
wait on the full link behind the old entries. A handover should perhaps need the word of both fellows.

That first run had all four faults in a row. Each met the wake of the last, so it gives no figure for the other three. It left 211 payments unresolved.

### Runs that were lost

At `3d6e2a7` our script stopped the 80 machines under a third run. At `e872a2e` we failed to collect the reports of a third run, of one
with `--threads 1` and of one with scattered replicas, and some generators' reports of three runs for throughput. So their answers count as unchecked.

## With a process for each instance

### Where the time goes

We expected the real sync or the run queue to explain the time above the floor. The sync adds 2 ms. The rest is the hops, and
the relay suffers from those as much as we do: each packet passes two single threads of the machine's tunnel, which were 60 to
70% busy on 80 machines. So the floor moves with our own traffic, and the ratio hardly does.

| 10 machines, 3,750 a second | messages | writes | CPU, ms | floor, p50 | to the gateway, p50 | ratio |
|---|--:|--:|--:|--:|--:|--:|
| `--flush-depth 16` | 45 | 35.5 | 3.3 | 33.6 | 38.2 | 1.14 |
| `--flush-depth 4` | 36 | 32.7 | 2.7 | 24.6 | 29.0 | 1.18 |

On 6 machines, too, depth 4 gave 21.9 ms against 26.6. The hosts' other work changed between these runs, so only the counts
are sure. We used 4 from then on, and it led to [pacing](pace.md), which did not pay.

Few machines batch well: 6 of them carried 30,000 a second at a p50 of 35.8 ms, with 5 writes a checkout. The 80 needed 34.

### What broke

**Admission took a slow network for overload.** A chain was late after 56 ms, a figure from one host. When 6 machines lost 40%
of their time to their hosts, chains took 60 to 100 ms. The windows closed, which sped nothing up, and 70% of 10,000 a second
were refused.
A wider least window was one choice; it would let 40 shards on one host queue for seconds. Instead each shard
learned the usual time outside flushes, and allowed six times that. Then 10 machines took 50,000 a second and refused none.

**Learning from the load starved one shard.** At 60,000 a second, four of five checkout shards refused nothing and the fifth refused
56%. All share the services' queues, so the one that had learned the shortest time gave way for all the others, and it learned
nothing more while its window held work back. Now the allowance follows the network's quickest round trip, which no load changes, and
is the same 180 ms for all on a slow network. The same machines then took 70,000 a second and refused 0.4%. A shard whose followers are
near may still have slow chains, so one that is late even through its narrowest window also gets the 180 ms.

**A partition slowed the next failover.** Followers stretch their timeout to twice the longest silence that ended well. Ten
seconds behind a partition counted as one, and when another machine was destroyed 15 s later, seven shards took 1.6 to 2.1 s
to elect. Silences of over 2 s now teach nothing. The same faults on 10 machines then took 0.35 to 0.43 s.

**A new leader drowned in the work that had waited for it.** After 6 s without the hot shard, 40 homes sent it 43,400 chains
at once. It ran them all before it saved any, was silent for 0.4 s, and was voted out, so all were rewound. The limit on the
*age* of unsaved work did not help, because time stands still within a turn. An entry is now full at 256 KB, and the rest waits.
The same fault at the same rate, on 10 machines, then rewound 36 and cost no second election.

**Hundreds of links at once cost a leader its place.** That fits the times of the other needless elections: two payment shards
as the load began, when each is dialled by 320 nodes; one on the empty machine, just after it was handed the lead; and two
ingresses at the audit's end, when they dial every node for `/v1/cluster` and `/v1/counters`. Handshakes have since become
cheaper, and questions to every node are spread over turns.

**Ballots closed before their grants came.** At 30,000 a second on 10 machines, shards that had lost two replicas needed up to
eight ballots, and 3 s. One host needs one. A new ballot voids the grants that are on their way, and in the simulator a network
with a round trip of 0.5 s never passed one at all. Each ballot of a series now stays open twice as long as the last. That the
crowded tunnels were the cause on the real machines is our inference.

**Machines got unequal shares.** The layout put each service where there was most room, and forgot those that would follow it
there. Of 6 machines, some had seven nodes and others four. It now keeps room for them.

**Generators kept sending to a dead machine.** They looked for new leaders after a refusal, and a machine without power refuses
nothing. They went on for 3 s. Now a reply that is 300 ms overdue makes them look.

### Left as it is

- A request that is already on its way to a machine that dies is a miss. A client could send it again elsewhere, but the
  generator would then hide the fault.
- One election was split three times, and took 1.4 s.

### After those fixes

**On 10 machines,** two runs without faults had no election. The power cut to two of three replicas stalled shards for 5.3 to 6.4 s, which is about as long as the
machines were off. One election was needless: `hotel/2`, none of whose replicas was cut off,
lost its leader for 0.38 s at the moment that the cut was healed. We do not know why. Rebuilding a destroyed machine's replicas made
the cluster refuse 497 checkouts in one second.

**On 80 machines,** four runs of two minutes had no needless election, by the nodes' logs: two without faults and two with. The power cut that had rewound
42,880 checkouts rewound 21 and 31. Past the limit, with the default settings, two payment shards still changed leader as the load began.

- Throughput is in [packets.md](packets.md#on-80-machines), and what one popular hotel did to it in [admission.md](admission.md).
- **Eight clusters of ten, side by side, make a fairer base than one.** They ranged from 84,000 to 108,000 a second, which is more than the margin of the target.
- The load report named new leaders for 160 shards in a run that had none. Their replicas had not answered its first look in time, so they showed as never led. It now allows for that.
- A recovery report gave 1.05 s for a stall of 8 s, because the new leader counts from its own restart. The table of faults goes by the logs there.
- One start of a fresh cluster left 60 shards without a leader. We had wiped its machines one after another while the rest still ran the cluster before, under the same
  id, so those shards had probably lost all their disks, as far as anyone could tell. The logs were not kept. Of some twenty other starts, none failed.

## Does throughput grow in step, now that work shares writes?

**The question.** An earlier build answered 162,000 checkouts a second on 80 machines, which was 0.42 of eight times what ten did. Work now [shares writes while packets queue](packets.md#sharing-writes-with-no-setting).
Does that give 500,000 and 0.75? And at 30,000 a second, is the median within 1.2 times the bare relay's, at 1.4 ms of CPU?

One host cannot say. It has neither the cores for that rate nor a network that runs out of packets. The question names 80 machines, so we begin with ten, and add the other 70 once every script has worked there.

**The answer is no.** 80 machines answered 377,000 at most, which is 0.71 to 0.75 in step. At 30,000 a second the median was 1.32 to 1.34 times the floor, at 3.7 ms of CPU.

The build was a profile-guided one from just before `d4b8f0f6`, with that commit's change and [the switches](crowded-nodes.patch). Each row is one run on a fresh cluster, after 6 s of warming up, with random ids.
Every generator's report came back, every answer was right, and no payment was closed. The final records were not read. *Stolen* is the seconds that a generator's machine lost to its host, of the 48 that its cores had: the median, and the worst.

| machines | shards | offered | answered | writes | CPU, ms | bare round trip, p50 | new leaders | stolen |
|--:|--:|---|--:|--:|--:|--:|--:|---|
| 10 | 50 | 80,000 | 40,000 | 1.7 | 0.67 | 3.2 | 5 | 1.3; 3.1 |
| 10 | 100 | 90,000 | 61,000 | 0.7 | 0.58 | 3.9 | 0 | 1.6; 10.7 |
| 10 | 100 | 90,000, never polling | 58,000 | 0.7 | 0.53 | 4.5 | 0 | 3.5; 13.2 |
| eight times 10 | 800 | 560,000 | 489,000 | | | 3.9 | | 1.4; 12.9 |
| eight times 10 | 800 | 720,000 | 501,000 | | | 4.2 | | 1.7; 14.2 |
| 80 | 800 | 400,000, **without sharing writes** | 289,000 | 4.5 | 0.72 | 35.1 | 28 | 3.3; 16.7 |
| 80 | 800 | 400,000 | 322,000 | 2.3 | 0.76 | 11.2 | 10 | 4.1; 25.4 |
| 80 | 800 | 560,000 | 345,000 | 2.3 | 0.73 | 9.8 | 0 | 1.9; 19.0 |
| 80 | 800 | 560,000, with gaps of up to 32 ms | 351,000 | 2.2 | 0.71 | 9.7 | 0 | 1.6; 19.3 |
| 80 | 800 | 720,000 | 377,000 | 2.1 | 0.68 | 9.2 | 0 | 1.7; 17.0 |
| 80 | 400 | 400,000 | 268,000 | 3.7 | 0.77 | 8.3 | 0 | 2.3; 10.4 |

- **Sharing writes gave a tenth,** and cut the bare round trip to a third. We had expected it to be most of the gain since 162,000. The rest may be the newer admission, twice the shards and the profile-guided build, which we did not part.
- **500,000 was out of these machines' reach:** as eight clusters that never spoke to each other, they only just answered that. On the two that we looked at, the generator and gateway took 1.2 of the eight cores, and the tunnel one.
- **More load no longer gets less done.** But the worst served generator got only a fifth to a third of what the best did, and machines that lost much time to their hosts refused the most.
- **Ten machines did far less than the 94,000 to 109,000 of an earlier build.** Random ids, histories and slower hosts may each be part of that. We did not run the two builds in turns.

At 30,000 a second, with 400 shards and the usual traffic for 10 s, in milliseconds:

| | floor, p50 | to the gateway | ratio | CPU | writes | stolen, of 80 s |
|---|--:|--:|--:|--:|--:|---|
| the defaults | 46.6 | 61.5 / 140 | 1.32 | 3.67 | 24.3 | 5.6; 13.6 |
| again | 45.1 | 60.5 / 114 | 1.34 | 3.68 | 24.9 | 8.0; 15.7 |
| without sharing writes | 53.5 | 68.8 / 184 | 1.29 | 3.56 | 25.7 | 12.9; 18.8 |
| `--threads 1` | 43.8 | 56.3 / 111 | 1.29 | 2.69 | 22.1 | 8.7; 12.4 |

The round trip was 7 to 11 ms, which is twice what it had been. Sharing writes neither helps nor harms much at this rate. A light node still has too many threads, and one thread alone no longer comes near 1.4 ms.
