# Cold branch predictors, and what stands in the way of each stage's budget

**Problem.** A saturated checkout cost 205 µs against a budget of 150, and four times that on light nodes. Three rounds of trimming had left a flat profile. We looked for a structure that the floor does not have.

**We found one for light nodes that share a core, and none at saturation. The budget is still missed.**

The host was a busy Xeon with no hardware counters. A *pair* is two clusters at once, on the same four cores if saturated, and on two each if light. Every answer was right, and the books were not read.

## Nodes that share a core did not share its predictions

A light node runs every part of its code three times as slowly as a saturated one. [Huge pages and ordered functions](turns.md#what-was-not-kept) had changed next to nothing, and processes share the pages of their code anyway.
What they do not share is its addresses, by which a core predicts branches.

| µs a checkout, six nodes on two cores, at 1,100 a second | random addresses | the same addresses |
|---|--:|--:|
| all threads; and with the cores swapped | 1,089; 1,138 | **933; 953** |
| main threads | 824; 874 | 693; 715 |
| HTTP | 153; 153 | 134; 134 |
| writes | 11.3; 13.3 | 11.9; 12.9 |

That is 14 and 16%, in a build without link-time optimisation. Latencies were the host's, and alike. That the predictor is the cause is inferred: no counter could show it.

| option | verdict |
|---|---|
| **`up` turns ASLR off for its nodes** | Kept, only for eight or more that are over two to a core and all on loopback. It says so, and `--keep-aslr` prevents it. **Real machines gain nothing.** |
| One random layout for all nodes | It needs them forked from one process with no `exec`. `up` has threads by then, and a node restarts itself by `exec`. |
| Link at a fixed address | Every node would lose it, and an application would have to change its build. |
| Direct calls. Of the release build's 441,000 calls, 190,000 go through the global offset table. | With those patched in the binary, one saturated pair took 160.3 µs for 162.9, and a light one 1,624 for 1,659. It needs flags for every crate's build, so it was left. |

## What a turn runs

These are callgrind's counts for the main threads of the plain release build, with slowed clocks. A *line* is a miss of a 32 KiB instruction cache, which for a light node is about each line of code that it runs.

| | eager, 6 nodes | logged once, 12 nodes |
|---|--:|--:|
| turns for a checkout | 29 | 11 |
| thousands of instructions; of lines, for a checkout | 565; 36.8 | 410; 23.8 |
| of those, the leaders' steps and workflows | 137; 9.9 | 160; 10.5 |
| one message to a leader, with its steps: instructions; lines | 14,600; 1,060 | 15,900; 1,040 |
| one append or acknowledgement, without decoding it | 2,200; 130 | 3,000; 130 |
| one flush | 5,400; 140 | 14,200; 150 |
| one look at a leader's empty queues, barrier and split | about 650; 55 | the same |
| messages between nodes | 30.3 | 12.9 |
| of those: chains and requests; appends and acknowledgements | 7.0; 18.5 | 7.8; 4.0 |
| the rest: responses, notices and pings | 4.8 | 1.1 |

**No kind of message is ours alone.** The floor sends each of them, and [makes more writes](turns.md#what-a-light-node-does-for-a-checkout). So none was dropped.

The protocol's poll asked seven queues, the split, the workers, the notices and the open batches for work in every turn, each by a call. Each now costs one look at a length.

| four light nodes, eager, with no link-time optimisation; one run each | before | after |
|---|--:|--:|
| turns for a checkout | 21.5 | 25.7 |
| one poll, with the work that it does: instructions; lines | 10,400; 740 | 7,000; 450 |
| the main threads, for a checkout, in thousands | 786; 49.7 | 742; 45.4 |

Such a build overstates what removes a call. **Two light pairs could not show the gain:** the main threads took 715 and 761 µs, for 777 and 697, as the sides changed cores.

## Sorting a turn's work by stage gains nothing

A saturated main thread misses that cache 15,000 times a checkout, since one step runs about 50 KB of code. [The trial](sorted-turns.patch) held a turn's work back, and ran all starts, then all first steps, and so on, with the next chain prefetched.

| µs on the main threads, in three saturated pairs | | sorted |
|---|--:|--:|
| as it is | 139.5; 120.7 | 130.3; 118.5 |
| held back, but not sorted | 145.2 | 145.9 |

So what it gained came from holding work back, which lifts the 2 ms limit of a turn. The followers' threads, which it does not touch, moved by as much in both pairs. We infer that a busy core predicts well, and so fetches its code ahead.

## More shard threads gain nothing

At the highest rate the shard threads are full while a fifth of the cores idle. But three nodes on 27 quiet cores answered 66,900, 63,700 and 63,400 a second with five, six and seven threads each, in one run of 4 s each with no link-time optimisation.
So five stays. Those with six and seven also lose their reserved cores, which was not timed apart. With five threads a node, on four cores, one profile gave the shard threads 131 µs of 231, with no lock among the large items.

## By stage

[The last table](full-size-4.md#by-stage) gave 50 µs of the shards' threads to the ingress. The frame that misled it was `run_node<skylark::api::Api>`, whose type argument names the ingress's module. `tools/counts` now ignores type arguments.

This is one profile of 12 s of the plain release build, before this page's changes and too short for merges, which add about 11 µs to the store.

| µs a checkout | now | budget | what stands in the way, and the measurement |
|---|--:|--:|---|
| steps | 29.8 | 22 | Nine steps of about 11,000 instructions each, with their values. The largest function has 1.5 µs. Running them in batches gained nothing. |
| leaders settle | 10.8 | 5 | Rows reach the store a flush after their step, from bytes that have left the cache. The walk has 1.7 µs itself, and finding counters and queuing dedup records about 1 each. Only rows that are stored during the step would avoid that, and a rollback would have to take them out. |
| followers | 13.7 | 15 | Met. |
| store | 8.7, and merges | 17 | Three replicas each sort, write and merge the same rows. [Followers that only log](cost-by-stage.md#followers-that-only-log) save 8% of a checkout, and lengthen failovers. |
| workflow | 21.8 | 16 | A start takes 27,000 instructions and 12 µs with its values, and its result and end as long. The run, its flow and its future have over 1 KiB each, and are cold when the result returns. |
| values | 9.5 | 8 | Sixteen values are written as JSON, and twelve read. Strings have 12,000 of the 28,000 instructions. |
| outside calls | 20.5 | 14 | The kernel has half of the calls' thread: a write and a read of HTTP/1.1 for each call. |
| ingress | 34.5 | 18 | The kernel has only 5 µs, and no function has 2. The rest is `h2`, the route and its JSON. |
| WAL, Raft and barriers | 10.4 | 12 | Met. |
| links | 14.5 | 8 | Five chains are encoded and decoded, at 2,000 instructions each. Entries are copied into the kernel and out twice. [Halving their bytes](compressed-entries.md) costs what it saves. |
| the loop | 14.1 | 15 | Met. |
| **all** | **189** | **150** | |

`memmove` is the largest function, with 11 µs of the main threads in 1,100 calls. Its largest caller has 2.
What would reach 150 is known, and has a price each: a [profile-guided build](cpu-profile.md#a-profile-guided-build) saves a fifth, and followers that only log 8%.
