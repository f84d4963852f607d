# What the fixes since `6fd6bd7e` cost

Each bug's page says what its fix adds. This page has the sum, measured against the release.

## Method

Release builds took turns on one virtual machine with 32 AMD EPYC cores that ran nothing else, each under its own generator:

    tools/scripts/measure-figures default 12-nodes mixed-5k 150k

[The guide](../docs/reference/performance.md#how-it-is-measured) describes the rows. Ids are random, and every answer was right.
Each cell has the three runs in their order. Times are in milliseconds. *Stolen* is the processor time, in seconds, that the physical host took from the run.

## `b856fff1`

| row | build | p50 | p99 | CPU a checkout | memory, GB | stolen |
|---|---|---|---|---|---|---|
| the default layout, 30,000 a second | release | 12.8; 11.5; 11.6 | 18.8; 14.2; 22.4 | 0.666; 0.673; 0.672 | 2.1; 1.7; 1.8 | 9.3; 0.3; 0.7 |
| | fixed | 11.4; 12.0; 11.7 | 14.2; 16.3; 15.5 | 0.675; 0.675; 0.679 | 1.8; 1.7; 1.7 | 0.2; 2.5; 0.2 |
| 400 shards on 12 nodes, 30,000 a second | release | 108; 35.5; 55.0 | 319; 168; 363 | 0.699; 0.663; 0.671 | 5.4; 5.2; 5.5 | 7.9; 0.1; 0.5 |
| | fixed | 40.1; 35.9; 34.1 | 206; 134; 79.9 | 0.675; 0.672; 0.664 | 5.3; 5.2; 5.1 | 0.3; 0.3; 0.1 |
| Python and TypeScript workers, 5,000 a second | release | 11.5; 11.8; 11.7 | 19.0; 33.7; 24.6 | 1.99; 1.99; 1.97 | 1.1; 1.1; 1.2 | 0.1; 0.6; 0.1 |
| | fixed | 20.6; 13.1; 12.4 | 264; 31.6; 22.1 | 1.98; 1.98; 1.99 | 1.3; 1.1; 1.1 | 0.1; 0.2; 0.0 |

Nothing was refused in those rows. With 150,000 a second offered for 3 s, the release refused 283,489, 279,374 and 307,349, and left 45,095 unanswered in its first run.
The fixed build refused 294,021, 316,640 and 300,541, and left none unanswered.

- The default layout takes about 1% more CPU. No cost in its latency shows through the noise.
- With workers the median is 0.7 to 9 ms higher in every pair, and one run had a p99 of 264 ms with almost nothing stolen. The cause has not been looked for.
- With 400 shards both builds were far slower than the guide's figures, which another host gave.

## `d028243f`

| row | build | p50 | p99 | CPU a checkout | memory, GB | stolen |
|---|---|---|---|---|---|---|
| the default layout, 30,000 a second | release | 13.0; 11.8; 11.4 | 119; 15.7; 14.1 | 0.678; 0.674; 0.675 | 2.2; 1.7; 1.7 | 7.2; 1.7; 0.1 |
| | fixed | 12.5; 11.6; 11.5 | 19.2; 15.1; 14.5 | 0.677; 0.680; 0.676 | 1.8; 1.8; 1.7 | 3.8; 0.1; 0.1 |
| 400 shards on 12 nodes, 30,000 a second | release | 81.3; 49.4; 38.9 | 179; 137; 190 | 0.715; 0.676; 0.668 | 5.4; 5.3; 5.3 | 2.2; 0.2; 0.1 |
| | fixed | 109; 50.4; 37.1 | 511; 530; 93.0 | 0.678; 0.681; 0.668 | 5.3; 5.7; 5.3 | 3.4; 0.4; 0.0 |
| Python and TypeScript workers, 5,000 a second | release | 12.2; 11.6; 11.2 | 21.7; 16.8; 15.6 | 2.00; 2.00; 1.96 | 1.2; 1.1; 1.1 | 0.8; 0.2; 0.0 |
| | fixed | 134; 13.2; 12.6 | 469; 39.2; 24.3 | 1.94; 2.02; 1.99 | 1.3; 1.1; 1.2 | 0.2; 0.0; 0.0 |

The fixed build refused 221 checkouts in its first run with 400 shards, and nothing else was refused in those rows. With 150,000 a second offered for 3 s, the release refused 255,678, 299,866 and 303,000,
and left 100,959 unanswered in its first run. The fixed build refused 288,485, 326,505 and 299,992, and left none unanswered.

- The default layout shows no cost through the noise.
- **With workers the fixed build is slower in every pair:** by 1.5 ms at the median in two, and by 122 ms in the first, with almost nothing stolen. Its p99 is 9 to 448 ms higher. The cause has not been looked for.
- With 400 shards its p99 was higher in two pairs of three.

## `afb4641b`

| row | build | p50 | p99 | CPU a checkout | memory, GB | stolen |
|---|---|---|---|---|---|---|
| the default layout, 30,000 a second | release | 11.3; 11.3; 11.6 | 14.8; 14.5; 22.9 | 0.670; 0.668; 0.668 | 2.0; 1.7; 1.7 | 0.3; 0.6; 1.2 |
| | fixed | 11.7; 12.4; 11.8 | 14.8; 17.4; 18.3 | 0.676; 0.675; 0.676 | 1.7; 1.7; 1.8 | 0.2; 2.0; 0.1 |
| 400 shards on 12 nodes, 30,000 a second | release | 39.7; 41.9; 34.2 | 92.8; 469; 93.3 | 0.696; 0.667; 0.670 | 5.1; 5.5; 5.2 | 0.9; 1.6; 0.2 |
| | fixed | 39.4; 48.1; 73.9 | 88.0; 124; 311 | 0.691; 0.680; 0.677 | 5.5; 5.5; 5.4 | 0.2; 0.5; 0.9 |
| Python and TypeScript workers, 5,000 a second | release | 11.5; 11.9; 11.9 | 22.7; 42.2; 19.7 | 1.95; 1.99; 1.98 | 1.1; 1.1; 1.1 | 0.1; 1.0; 0.0 |
| | fixed | 103; 124; 13.5 | 327; 364; 28.2 | 1.96; 1.93; 1.97 | 1.2; 1.3; 1.2 | 0.1; 0.4; 0.1 |

Nothing was refused.

## `f70caa5e`, which has all the fixes to nodes and SDKs

The last two rows are from `tools/scripts/measure-host --up '--workers mixed'`, the second with `--workers-per-service 6 --threads 3`, where no worker polls. This host was noisy.

| row | build | p50 | p99 | CPU a checkout | memory, GB | stolen |
|---|---|---|---|---|---|---|
| the default layout, 30,000 a second | release | 15.0; 11.8; 11.6 | 56.7; 14.8; 15.0 | 0.653; 0.669; 0.675 | 2.0; 1.7; 1.7 | 20.0; 2.0; 0.7 |
| | fixed | 12.6; 12.0; 12.5 | 20.3; 15.4; 18.5 | 0.676; 0.681; 0.678 | 1.7; 1.8; 1.7 | 4.5; 1.3; 4.3 |
| 400 shards on 12 nodes, 30,000 a second | release | 90.9; 35.3; 64.3 | 216; 91.5; 136 | 0.693; 0.673; 0.662 | 5.2; 5.1; 5.3 | 8.2; 0.5; 7.1 |
| | fixed | 81.3; 61.3; 98.4 | 279; 162; 1,072 | 0.691; 0.679; 0.686 | 5.4; 5.4; 5.8 | 3.8; 0.8; 3.2 |
| Python and TypeScript workers, 5,000 a second | release | 12.5; 11.4; 12.2 | 21.6; 27.2; 36.7 | 1.96; 1.97; 1.97 | 1.2; 1.2; 1.1 | 3.0; 0.1; 1.2 |
| | fixed | 23.8; 14.1; 140 | 196; 31.9; 363 | 1.98; 1.98; 1.98 | 1.2; 1.1; 1.4 | 1.6; 0.1; 0.4 |
| the same, at 3,000 | release | 11.3; 11.2; 11.6 | 14.0; 15.7; 16.0 | 3.16; 3.19; 3.14 | 0.8; 0.8; 0.9 | 0.2; 0.1; 1.5 |
| | fixed | 12.8; 11.9; 11.9 | 17.1; 16.9; 16.0 | 3.20; 3.30; 3.19 | 0.9; 0.9; 0.9 | 1.8; 0.1; 0.1 |
| at 5,000, with six workers a service | release | 16.2; 15.6; 16.0 | 24.1; 25.1; 24.4 | 1.96; 1.95; 1.95 | 1.2; 1.1; 1.2 | 1.0; 0.3; 0.5 |
| | fixed | 23.6; 21.8; 21.4 | 35.3; 32.7; 34.0 | 1.84; 1.83; 1.85 | 1.2; 1.2; 1.2 | 1.3; 0.5; 0.4 |

The fixed build refused 839 checkouts in its last run with 400 shards, and nothing else was refused. Over the six pairs of these two builds:

- The default layout takes about 1% more CPU. Its median is 0.2 to 1 ms higher in five pairs, and only one of its six runs had a p99 under 15 ms, against three of the release's.
- With 400 shards the median is higher in four pairs, and so is the p99. The cause has not been looked for.
- **Skylark's Python and TypeScript workers no longer keep up steadily with 5,000 a second.** Three runs of six had a median over 100 ms. No run at 3,000 a second did, nor any with six workers a service, which fits the account below.

## Why workers are slower

Most of it is the price of fixes in the Python SDK, above all in the worker that runs the workflow. The column for CPU hides it, since workers that poll take their whole cores either way.

Here each service had one worker, which did not poll, at 1,000 checkouts a second. The nodes were the release's in both runs. The host was overloaded, so only the ratios count.

| microseconds of CPU a checkout | release | `daa18448` |
|---|--:|--:|
| the workflow, in Python | 536 | 1,170 |
| seat-hold, pricing and fraud, in Python | 213, 155, 110 | 368, 265, 205 |
| the six services in TypeScript, together | 598 | 738 |
| the three nodes, whose code was the same | 2,301 | 2,566 |

Alone in a loop, the workflow's two activations take 216 µs for 80, and make 777 function calls for 178. By `cProfile`:

| part | share | why it is there |
|---|--:|---|
| reading back and comparing the chain's input and the result | 40% | a value that would come back changed is refused, and not stored |
| building the chain's nine steps, without that | 12%, part of it old | a call that is never awaited is noticed, and an undo with another type gets its nulls |
| the rest | | tasks note which results they have had, so that losers can be named |

No new wait was found. At 5,000 a second each of the workflow's three workers now needs 0.36 of a core for that code alone, in place of 0.13, and its sockets come on top.
So queues are longer, and a slow spell of the host can saturate them. That probably explains the run with 134 ms, but it was not repeated. Plan for twice the Python workers.

One part was a defect: [each Python step searched the event loop's whole queue](bugs/step-searches-the-queue.md), and so grew dearer in a backlog. It is mended, and the row is no faster for it.

A type that holds only exact scalars, lists and plain dataclasses cannot come back changed, and could skip the round trip. That was not tried.
