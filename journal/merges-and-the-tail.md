# Merges and the tail

**Problem.** In [a noisy run of ten minutes](holding-the-peak.md#ten-minutes) at 30,000 checkouts a second, the median rose from 12.5 to 16 ms, where an earlier build's had stayed level.
We suspected piled-up sorted runs, the histories' rows, and compression of the WAL that had stuck on. **The cause was the merges' threads, which the kernel put on the cores of polling threads.**

## How it was measured

`tools/scripts/measure-host` ran on 32-core virtual machines, and every answer was right. A trial build switched between variants every 400 ms. A variant's figures are the medians of its windows' p50 and p99, in milliseconds,
so they are kinder than a whole run's p99. [The trial's patch](merges-and-the-tail.patch) applies to `ed904796`, and has the switches and scripts.

## What grows with time

Nine minutes, with six variants in turns, so merges were paused for a sixth of the time. The machine's memory had been touched beforehand. In the first minute the physical host took 241 s, and 34,145 checkouts were refused.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| stolen, s | 241 | 2.0 | 1.3 | 0.5 | 0.3 | 0.5 | 0.6 | 0.4 | 0.8 |
| memory, GB | 3.46 | 3.49 | 3.49 | 3.49 | 3.49 | 3.52 | 3.61 | 3.61 | 3.61 |
| a replica's table files: mean | 9 | 10 | 13 | 14 | 18 | 29 | 20 | 23 | 22 |
| most | 22 | 22 | 25 | 26 | 32 | 58 | 39 | 51 | 39 |
| a node's merges, % of a core | 23 | 27 | 26 | 36 | 25 | **87** | **82** | **75** | 41 |
| its applying | 38 | 35 | 37 | 37 | 36 | 38 | 41 | 39 | 39 |
| its five polling threads' waits for a core | 11 | 3 | 2 | 3 | 2 | **12** | **12** | **9** | 3 |
| unchanged: p50 | 16.9 | 12.3 | 12.5 | 12.5 | 12.2 | **15.1** | **14.8** | 13.7 | 13.2 |
| p99 | 29.3 | 17.4 | 18.2 | 17.9 | 15.7 | **23.9** | **24.1** | 21.1 | 17.9 |
| never compressing the WAL: p50 | 16.7 | 12.4 | 12.3 | 12.4 | 12.1 | 15.0 | 15.3 | 13.6 | 13.3 |
| also with merges paused: p50 | 15.6 | 12.3 | 12.3 | 12.0 | 11.8 | 12.6 | 12.9 | 12.5 | 12.7 |
| p99 | 27.8 | 15.7 | 15.8 | 15.1 | 15.3 | 16.2 | 16.8 | 16.1 | 16.2 |

With merges paused, the same store costs under a millisecond more than a young one. So the rise is the merging itself, and not the runs that a lookup asks.

Nearly all shards fill their second tier in the sixth minute, after 256 checkpoints. With checkpoints at 40,000 rows that comes only at about the tenth, which is probably why the earlier build looked level.
**Going back to 40,000 would mostly move the rise out of a ten-minute run,** so we did not. By these figures a node that runs for good spends two thirds of a core on the first two tiers, and more on each further one.

## Options

For *heavy* merging, a tier merged at three runs, which took 63 to 70% of a core on each node. The runs lasted about a minute.

| | heavy; 5 s stolen | heavy; 44 s stolen | ordinary; 2 s stolen |
|---|---|---|---|
| no change | 13.1 / 20.8 | 16.5 / 26.8 | 12.1 / 15.5 |
| merges paused, as a bound | 12.1 / 14.7 | | |
| **the store and applying on 9 of the 27 cores** | | 14.1 / 22.3 | |
| those on 6 | | 14.2 / 20.7 | |
| merges alone on 3 | 12.6 / 16.8 | | |
| all but the polling threads on 12 | | 14.7 / 29.2 | |
| polling threads on 15, and all others on 12 | | 13.6 / 19.9 | |
| the same, with the store in `SCHED_IDLE` | 12.2 / 14.9 | | 12.0 / 14.4 |
| a core for each polling thread, and all others on 12 | 12.4 / 15.8 | | |
| the store in `SCHED_IDLE` | 12.5 / 17.8 | | |
| polling threads never yield | 13.4 / 20.3 | | 12.0 / 15.3 |
| both of those | 12.4 / 16.7 | | 11.9 / 14.5 |
| both, and applying in `SCHED_IDLE` | 12.1 / 15.8 | | 11.8 / 14.2 |
| polling threads first yield after 50 µs | 13.0 / 19.2 | | |
| merges take turns on one core, not two | 12.6 / 17.0 | | |

The row with merges on three cores also had the store in `SCHED_IDLE`. Yielding later or never added nothing to the chosen row.

We chose the option that restricts no thread that a checkout waits for. In their busiest minute, background threads used 5.4 of their nine cores.

- **Dividing all threads** gains more. But every cluster on a host would then poll on the same cores, and HTTP could never use them. It suits a node that is told that it has its machine to itself.
- **`SCHED_IDLE`** leaves a thread a 300th of a core beside a busy neighbour. Checkpoints would stall, and so would the exit of a killed process.
- **One core for merges** is less than a store with three tiers needs.

## Ten minutes with it

One run of `bb98dd6d`, with no switches, and no memory touched beforehand. These are whole minutes' percentiles. None was refused, and no minute lost 2 s to the host.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p50 | 12.0 | 12.2 | 12.3 | 12.5 | 12.5 | 13.0 | 12.7 | 12.7 | 12.3 | 12.6 |
| p99 | 17.2 | 17.8 | 16.8 | 18.4 | 18.1 | 21.1 | 18.3 | 20.0 | 17.6 | 18.1 |
| memory, GB | 2.28 | 2.44 | 2.51 | 2.54 | 2.64 | 3.00 | 3.00 | 3.00 | 3.00 | 3.00 |
| a replica's table files, mean | 7 | 10 | 14 | 15 | 18 | 21 | 19 | 20 | 22 | 24 |
| a node's merges, % of a core | 23 | 25 | 26 | 38 | 29 | 108 | 50 | 67 | 41 | 39 |
| its polling threads' waits for a core | 2 | 2 | 2 | 3 | 3 | 11 | 5 | 6 | 3 | 3 |

**The goal of 15 ms is missed by 2 to 6.** Polling threads still wait beside large merges, so dividing all threads is the next step. Between the second minute and the seventh,
searching the runs (`newest_entry` and `part_for`) grew from 1.1% to 1.7% of the shard threads' samples. About half of a merge's samples are in zstd.

## Compressing the WAL

Skipping it on a busy node does gain. In turns, in the ordinary run above, always compressing gave 12.6 / 17.1 against 12.1 / 15.5. In a run that lost 116 s it gave 20.4 / 34.0 against 17.0 / 28.2.
In the nine minutes, a disk passed for congested at under 1% of the flushes. So it stays, at 12 KB logged for each checkout.

On twelve nodes the disk passed for congested at 25 to 44% of the flushes, although only the main thread was late.

## Other comparisons

Builds took turns under one generator, in runs of 4 to 6 s. Stolen seconds are in brackets.

| | `cf01327a` | new |
|---|---|---|
| thousands answered a second of 150,000, before the change | 57.6; 54.1; 35.6 | 49.4; 32.1; 48.0 (4.1) |
| with it | 49.7; 45.5 (1.7); 35.5 | 53.9; 38.9; 51.3 |
| the default, before the change | 19.8 / 66 (26); 13.7 / 18.8 (3.6); 16.1 / 29 (15) | 15.5 / 37 (19); 12.3 / 18.4 (2.1); 14.3 / 25 (14) |
| the same, with [six homes on their own threads](homes-apart.patch) | | 13.6 / 37 (15); 13.5 / 517 (23); 12.4 / 23 (6.4) |
| 400 shards on twelve nodes | 497 / refused (39); 26 / 130 (5.6); 66 / 674 (18) | 44 / 594 (14); 213 / refused (30); 28 / 62 (0.2) |

- **Overload shows no difference.** Each build has slow runs, and runs in which 4 to 11% get no answer: two of six before, and three of six now. The latter were [the generator's fault](simpler-admission.md#requests-with-neither-an-answer-nor-a-refusal).
- **Homes apart** again had lower medians for the time stolen, and again no quiet run, so they stay out.
- **The comparison on twelve nodes is void.** In quiet runs of the new build alone, the medians were 33 and 40. With checkpoints at 40,000 rows they were 97 and 28, and with the WAL always compressed 40 and 27.
  That layout is saturated, and its runs differ more than these switches do.

## Wrong guesses

- That runs piled up, and that lookups paid for it. They cost about half a millisecond.
- That the tail was only queueing at busy shard threads. Those were as busy in the ninth minute as in the seventh.
- That a polling thread's yields gave its core away. Never yielding changed little by itself.
