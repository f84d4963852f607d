# Cores for shard threads, and threads for homes

**Problem.** At 30,000 checkouts a second the default layout had a p99 of [17 to 21 ms in each minute](merges-and-the-tail.md#ten-minutes-with-it), and the goal is under 15.
Polling threads waited for their cores beside merges, and a chain's hops waited behind workflows.

## How it was measured

`tools/scripts/measure-host` ran on one 32-core virtual machine, and every answer was right. Figures are p50 / p99 to the gateway in milliseconds, with the seconds that the physical host took in brackets.
[The trial's patch](cores-for-shard-threads.patch) has the switches and the script. **No run here lasted ten minutes.**

## What each change gains

Runs of 6 s, in turns:

| | noisy | quiet | quiet |
|---|---|---|---|
| before: background threads on a third of the cores | 13.3 / 23.1 (8.5) | 11.9 / 15.6 (0.6) | 12.1 / 17.2 (1.1) |
| shard threads on 15 cores, and all others on 12 | 12.8 / 36.7 (7.9) | 12.1 / 16.1 (1.0) | 11.8 / 14.6 (0.2) |
| **that, and six homes on threads of their own** | 12.3 / 19.5 (6.1) | 11.4 / 14.1 (0.4) | 11.4 / 14.0 (0.3) |

Six homes also left the shard threads 67% busy on average, where twelve left them 77% busy. They were not timed without the division, nor at higher rates.

Those runs end before any merge, and in them the division alone is within the noise. It is for the minutes with merges. In one run of 40 s a tier merged at three runs, which took 65% of a core on each node,
and variants took turns every 400 ms. The figures are the medians of each variant's ten windows. The run lost 69 s to its host, and refused 0.9%.

| | |
|---|---|
| before | 13.3 / 23.3 |
| **shard threads on 15 cores, and all others on 12** | 12.7 / 16.6 |
| one fixed core for each shard thread | 12.6 / 16.9 |
| divided, with the store in `SCHED_IDLE` | 12.6 / 15.9 |
| divided, with the store and applying on 6 of the 12 | 13.2 / 18.2 |
| the same, with HTTP and calls on the other 6 | 13.4 / 19.4 |
| divided, and notices never wait | 12.5 / 16.7 |
| divided, and responses cross every 2 ms, for 1 | 12.8 / 16.7 |
| divided, and writer threads compress the whole WAL | 14.1 / 19.8 |
| divided, and the main thread compresses it | 14.6 / 20.3 |

## Why a monitor

A fixed division was turned down earlier, because two clusters on one host would poll on the same cores. Locks on cores would not reach across containers, and would know nothing of other programs.
So each node reads how long its shard threads wait, ten times a second, and undoes the division when they do. That also covers the threads that an application starts, which no call at a thread's start could.
It replaces the confinement of background threads. Two busy clusters on one host were tested only in the policy's model.

## What was not kept

| | |
|---|---|
| A fixed core for each thread | It gains nothing, and nodes would have to agree on whose core is whose. |
| `SCHED_IDLE` | It may gain 0.7 ms. But an unprivileged thread cannot leave that class, so the monitor could not undo it on a crowded host. |
| Always compressing the WAL | A checkout logs 3.7 KB for 11.7, which meets the goal of 4. It gave 12.0 / 15.2 (0.8) with twelve homes, and cost 3 ms of p99 beside merges. Latency comes first. |
| `--flush-depth 32` as the default | 11.4 / 14.3 (0.1) with twelve homes, since the flush takes 8.5 ms for 8.9. It doubles the writes, to 4,000 a second, and was not tried on a real disk. |

## Bursts and the highest rate

**Both goals are missed.** These runs had the division and twelve homes.

| offered | result | busiest shard thread | main threads | busiest for HTTP; calls | other threads' 12 cores in use | generator's 5 |
|---|---|--:|--:|--:|--:|--:|
| bursts | 12.4 / 535, none refused | 88% | 86 to 88% | 44%; 53% | 6.6 | 4.0 |
| 65,000 a second | 55,000 answered, at 0.45 ms of CPU | 94% | 73 to 78% | 52%; 71% | 9.8 | 4.3 |
| 150,000 | 56,300, at 0.46 | 96% | 72 to 80% | 75%; 63% | 10.6 | 4.7 |

No one thread holds the rest back. At 65,000 the twelve threads with shards average 86%, so even perfect balance would give about a sixth more. The limit is the CPU of a checkout: 90,000 a second on 27 cores needs 0.3 ms.
A burst of 120,000 for a quarter of a second leaves 16,000 waiting, which is 300 ms of work, so a p99 of 50 needs about 100,000 a second.

At 65,000, `memmove` had 19% of the main threads' samples and 11% of the shard threads'. Apart from the loops, into which the polling is inlined, nothing else had 3%. We did not find its callers.

## Wrong guesses

- That one thread saturates first, probably the main one. It is less busy in an overload than at 30,000 a second, where it is 90% busy with small batches.
- That keeping the store away from HTTP would help too. Every narrower set of cores lost.
