# From 21 ms to under 15 at 30,000 a second

**Problem.** The first run on an idle 32-core virtual machine had a p50 of 20.6 ms and refused 1.5%, with a third of the
cores idle. At 10,000 a second the same nodes used 14 cores, against 16 at 30,000. So the cost was in turns, not checkouts.

Figures are single 12-second runs at 30,000 a second unless they say otherwise. The physical host was shared, and time
stolen by it moved the p99 more than most of our changes did: one build gave 17.1 ms with 22 s stolen and 27.5 with 71 s.
We learnt to print it beside every run, and distrust any pair of runs that differ in it. The switches for these
experiments were throwaway, and are not in the history.

## What we kept

| change | how we knew | effect |
|---|---|---|
| Undecided records stay encoded, changed rows are packed, and floors are logged before verdicts. | The allocator and `memmove` led the profile: cache misses on thousands of small live objects. | CPU 0.605 to 0.51 ms, with smaller checkpoints |
| The row cache outlasts checkpoints, and undecided actions are a queue, not a tree. | The profile. | not separable from the noise |
| The slower follower is sent batches (`reserve.rs`). | Twenty followers made half of all wake-ups. | CPU 0.565 to 0.525 ms, in two pairs |
| A node that only follows sleeps through arrivals if a flush ends soon anyway. | The same. | not separable from the noise |
| Sweeps and applying wait for a turn with no results to carry. | They were the slow turns of leaders. | not separable from the noise |
| A busy leader looks for work for 100 µs before it sleeps, if cores are spare. | `send` was up to 48% of a leader: waking a halted virtual core takes an exit to the host. | p50 11.5 to 10.6 ms and p99 17.1 to 14.6 (with less stolen, too); CPU 0.52 to 0.655 |
| Three shards each for checkout, seat-hold and payment. | Each further shard is a further wake-up in every turn upstream. | two seat-hold and two checkout shards gave 0.43 ms against 0.52 |
| Memory is kept, and touched ahead of need. | Turns of 50 to 130 ms. A first touch cost 6 to 10 µs a page here. | the stalls of the first seconds; not measured alone |
| The table of files is grown before threads start. | One 28 ms turn at the start of load with 1 ms of CPU in it. The kernel waits out a grace period at each doubling. | inferred, not measured alone |
| Gateway connections open sixteen at a time, and open calls are bounded. | Runs with a p99 of 0.5 to 5 s had payment's HTTP thread saturated, or nearly. | no such run since, with `skylark load` |

## How long to look before sleeping

A fixed 100 µs bought the latency target and cost the CPU target. Nodes now spin for as long as a wake-up takes them, which
they learn from how late their own timers fire: a median of 29 µs on an Intel host and 50 on an AMD one. It turns itself off
on a host without a core for each leader, and on a quiet node. Each pair is p99 and CPU, in milliseconds.

| spin | Intel | AMD, two runs each (seconds stolen) |
|---|---|---|
| none | 0.44 of CPU; p99 spoilt by a cold start | 17.3 and 0.55 (4); 16.9 and 0.53 (7) |
| 20 µs | 11.6 and 0.47 | |
| 50 µs | | 13.9 and 0.60 (1); 14.4 and 0.60 (1) |
| 100 µs | 11.4 and 0.60 | 14.3 and 0.64 (1); 16.5 and 0.64 (11) |
| as measured | 10.9 and 0.51 | the same as 50 µs |

## The tail was page faults

About one tenth of a second in seven had a p99 of 13 to 19 ms. We suspected the scheduler, because the extra 4 ms is its tick.
So we logged every turn over 1.5 ms with its CPU time, faults and switches. All 36 in fourteen seconds had exactly one page
fault and no switch: the first touch of a huge page, which the physical host has to back, at about 5 ms each.

Nodes already touched 96 MB when they turned busy. That missed, because the allocator gives each 32 MB chunk to one class of
sizes, and we had warmed only one class. `warming.rs` now keeps every chunk in use, and the next, backed from another thread.
The same log then had 3 such turns, all on one node. We guessed at a chunk that it had missed and widened the search, but did not log
the turns again. The p99.9 was 16.5 ms before, in a run of 15 s, and 11.2 and 12.1 after, in runs of 6 s.

A host with cores to spare does this as its nodes start. Going from idle to 30,000 a second in one step used to cost up to
0.6 s of refusals, and then cost one tenth of a second at 16 ms. The price is 200 MB for each such node, busy or not.

Over minutes, stalls of 30 to 50 ms remain. They come exactly 120 s apart by the wall clock, across different clusters, so they are the host's.

## What we tried and dropped

| idea | result |
|---|---|
| Pin each thread to a core. | p99 29 ms against 23 |
| Confine the nodes to 16 cores, so that cores seldom halt. | CPU 0.41 ms, p50 23 ms |
| At least 250 or 400 µs between turns. | CPU 0.52 or 0.40 ms, p50 13.6 or 14.2: every hop waits half of it |
| Release chains in waves, every 600 µs. | CPU 0.05 ms less, p50 0.7 ms more, reply 2 ms more |
| Look for 300 µs instead of 100. | p99 14.7 against 14.6 ms, CPU 0.72 |
| Whole-program optimisation, and fixed addresses. | nothing beyond the noise, for three times the build |
| No huge pages. | collapse: p50 3 s |
| Store threads in the idle or batch scheduling class. | p99 15 to 23 ms against 17: no pattern |
| Time slices of 100 or 300 µs for the nodes' threads, at 65,000 a second. | p99 20.0 and 16.1 ms against 15.2 |
| At 80,000 a second: followers in processes of their own; two shards of everything; flush depth 8. | p99 22, 91 and 23 ms against 20: the host is out of cores, not any one thread |
| Ask TCP to acknowledge four small messages at once. With 100 instances, 20 of a checkout's 70 packets are bare acknowledgements. | 68 packets. Linux answers every second short segment whatever it is told; only datagrams would save them. |

## Wrong guesses

- We expected the store to be the largest cost. With sorted runs written straight from checkpoints it is about 4%.
- We blamed BBR congestion control for one bad run and switched to cubic. That run also had five times the stolen time.
  The switch stayed, since it cannot hurt here, but it is unproven.
- We expected that making steps cheaper would free cores. At first it only made turns shorter and more frequent.
- Admission left out time spent in outside calls, so that a slow gateway would not look like overload. That also hid a
  queue in our own HTTP client, which then grew for seconds.

## What is next

A leader's step still costs about 12 µs, spread thinly. The next gains are fewer wake-ups (one thread serving several
services' leaders on a host, or notices that ride along the chain). The HTTP threads are not the limit
(`http-clients.md`).
