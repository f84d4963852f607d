# The baseline

The tag `baseline` is the first commit that did the whole job, before any work on speed:

    554993b2779ee4b316f370771b1476693ed7d445

    skylark up --dir /dev/shm/cluster &
    skylark load --dir /dev/shm/cluster --rate 30000 --seconds 60 --warm-up 5

Each commit used its own build and its own default layout, in turn, on an otherwise idle virtual machine with 32 AMD EPYC
cores. *Stolen* is the time for which its cores waited for the physical host. Times are in milliseconds.

## The final code

The last commit that changes the product is `96ce5d5`. The set was run once.

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 13 s | 16.43 | miss | miss | miss | 0.727 | 295,248 |
| `96ce5d5` | 6 s | 10.67 | 14.64 | 19.58 | 25.74 | 0.609 | 0 |
| baseline | 7 s | 13.76 | 23.18 | 62.94 | 38.88 | 0.636 | 0 |
| `96ce5d5` | 6 s | 10.74 | 14.67 | 19.07 | 26.02 | 0.612 | 0 |
| baseline | 19 s | 14.75 | 24.80 | 65.44 | 41.05 | 0.635 | 0 |
| `96ce5d5` | 3 s | 10.68 | 14.57 | 18.16 | 25.79 | 0.609 | 0 |

The p99 is under 15 ms in all three runs. That is no gain over the sets below: nothing on a checkout's path got quicker, and these runs lost less
time to the physical host. All three just miss the 25 ms for the reply and the 0.6 ms of CPU. The largest node had 301 MB, against 186 and 184 in the
baseline's runs that kept up, and 949 in the other.

## Earlier, `b705095`

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 9 s | 58.37 | miss | miss | miss | 0.884 | 589,513 |
| `b705095` | 7 s | 10.72 | 14.73 | 18.67 | 25.93 | 0.609 | 0 |
| baseline | 17 s | 14.65 | 23.65 | 37.44 | 39.30 | 0.633 | 0 |
| `b705095` | 41 s | 11.10 | 17.82 | 25.05 | 30.80 | 0.598 | 0 |
| baseline | 7 s | 14.15 | 22.13 | 34.17 | 37.28 | 0.633 | 0 |
| `b705095` | 2 s | 10.62 | 14.49 | 18.48 | 25.66 | 0.606 | 0 |

The p99 is under 15 ms in two runs of three; the third lost most time to the physical host. All three miss the 25 ms for the reply, and two
just miss the 0.6 ms of CPU. The largest node had 270 to 302 MB, against 191 and 178 in the baseline's runs that kept up, and 1,015 in the other.

## Earlier, `985482e`

These runs are of `e1984ec`, which adds only a test.

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 28 s | 16.80 | miss | miss | miss | 0.775 | 401,382 |
| `e1984ec` | 12 s | 10.78 | 15.22 | 18.75 | 26.66 | 0.608 | 0 |
| baseline | 62 s | 15.40 | 26.06 | 41.05 | 42.37 | 0.614 | 0 |
| `e1984ec` | 8 s | 10.75 | 15.14 | 19.57 | 26.30 | 0.610 | 0 |
| baseline | 6 s | 13.49 | 20.50 | 31.60 | 34.34 | 0.634 | 0 |
| `e1984ec` | 11 s | 10.70 | 14.84 | 19.10 | 26.11 | 0.604 | 0 |

It refused nothing and kept its p99.9 under 25 ms. Its p99 is under 15 ms in only one run of three, and all three
just miss the 25 ms for the reply and the 0.6 ms of CPU. It is ahead in each pair, but the baseline lost more time in the first
two, so the last is the fairest: a p99 of 14.8 against 20.5. The largest node had 269 to 302 MB, against 173 and 170 in the
baseline's runs that kept up, and 985 in the other.

## Earlier, `9293ab6`, on a contended host

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 113 s | 25.05 | miss | miss | miss | 0.698 | 316,150 |
| `9293ab6` | 40 s | 10.81 | 22.32 | 29.65 | 37.12 | 0.602 | 0 |
| baseline | 455 s | 49.73 | miss | miss | miss | 0.572 | 158,990 |
| `9293ab6` | 535 s | 31.26 | miss | miss | miss | 0.483 | 134,146 |
| baseline | 359 s | 44.06 | 100.22 | 173.69 | 168.57 | 0.552 | 1,021 |
| `9293ab6` | 356 s | 22.13 | 64.03 | 119.94 | 96.77 | 0.506 | 481 |

Every run misses the latency targets, and in one `9293ab6` refused 7% of the checkouts. In the last two pairs the physical
host took four to six cores' worth of time, far more than in any other set. `9293ab6` is ahead in each pair, and the last
pair lost equal time. The set was run once. It cannot show whether `9293ab6` is as fast as `6eed95d` on a quiet host: its
first run has a p99 of 22.3 with 40 s stolen, where `6eed95d` had 16.5 with 34 s. The next section runs the two in turn.
CPU a checkout falls as more is stolen, so the 0.483 and 0.506 are no gain. The largest node had 301 to 302 MB, against the
baseline's 936, 550 and 210.

## Earlier, `9293ab6` beside `6eed95d`

Run once, afterwards, on a fresh machine of the same kind, to see whether the late changes cost speed.

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| `6eed95d` | 19 s | 10.82 | 16.51 | 22.59 | 28.70 | 0.609 | 0 |
| `9293ab6` | 8 s | 10.71 | 14.84 | 18.46 | 26.09 | 0.608 | 0 |
| `6eed95d` | 35 s | 10.99 | 17.55 | 22.45 | 29.89 | 0.604 | 0 |
| `9293ab6` | 98 s | 11.74 | 21.86 | 27.38 | 36.09 | 0.578 | 0 |
| `6eed95d` | 86 s | 11.73 | 19.45 | 26.32 | 32.67 | 0.582 | 0 |
| `9293ab6` | 42 s | 11.07 | 17.18 | 21.28 | 29.44 | 0.599 | 0 |
| `6eed95d` | 21 s | 10.86 | 15.81 | 19.49 | 27.50 | 0.605 | 0 |
| `9293ab6` | 134 s | 12.49 | 23.89 | 31.02 | 39.17 | 0.564 | 0 |

The median p99 of `9293ab6` is worse, 19.5 against 17.0, and just above the range of `6eed95d`. It also lost more time, a median
of 70 s against 28, and in each pair the run that lost less was the faster. At like losses the two are alike: 17.2 with 42 s
stolen against 17.6 with 35 s, and 14.8 with 8 s against 14.9 with 11 s in the set below. So we see no sign of a regression,
but four pairs on so uneven a host cannot rule out a small one. Only one run has a p99 under 15 ms, and all eight miss the
25 ms for the reply. The largest node had 269 to 302 MB.

## Earlier, `6eed95d`

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 11 s | 15.39 | miss | miss | miss | 0.677 | 148,758 |
| `6eed95d` | 11 s | 10.67 | 14.85 | 19.49 | 26.02 | 0.604 | 0 |
| baseline | 3 s | 13.38 | 20.11 | 49.47 | 33.98 | 0.636 | 0 |
| `6eed95d` | 2 s | 10.63 | 14.35 | 18.38 | 25.47 | 0.607 | 0 |
| baseline | 9 s | 14.09 | 22.51 | 38.40 | 37.53 | 0.639 | 0 |
| `6eed95d` | 34 s | 11.05 | 16.54 | 22.78 | 28.41 | 0.602 | 0 |

The p99 is under 15 ms in two runs of three. All three just miss the 25 ms for the reply and the 0.6 ms of CPU. The largest
node had 269 to 300 MB, against 181 and 185 in the baseline's runs that kept up.

## Earlier, `2ff6338`, on a contended host

This set ran on another machine of the same kind. Its code differs from `6eed95d` by one fix, to how a node finds the coordinator.

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 229 s | 26.32 | miss | miss | miss | 0.620 | 166,188 |
| `2ff6338` | 98 s | 11.69 | 21.58 | 29.28 | 35.81 | 0.579 | 0 |
| baseline | 189 s | 19.52 | 58.62 | 88.89 | 91.26 | 0.577 | 0 |
| `2ff6338` | 76 s | 11.62 | 19.21 | 25.18 | 32.27 | 0.587 | 0 |
| baseline | 165 s | 18.22 | 70.40 | 112.45 | 108.99 | 0.586 | 50 |
| `2ff6338` | 149 s | 12.34 | 31.90 | 42.72 | 51.87 | 0.556 | 0 |

Every run misses the latency targets. The baseline lost more time in each pair, so this set may overstate the gain.

## Earliest, `f3f9f9d`

| commit | stolen | gateway p50 | p99 | p99.9 | reply p99 | CPU a checkout | refused |
|---|--:|--:|--:|--:|--:|--:|--:|
| baseline | 6 s | 16.30 | miss | miss | miss | 0.735 | 318,143 |
| `f3f9f9d` | 12 s | 10.62 | 15.46 | 21.33 | 26.96 | 0.654 | 0 |
| baseline | 4 s | 13.80 | 20.98 | 26.78 | 35.07 | 0.638 | 0 |
| `f3f9f9d` | 1 s | 10.43 | 14.47 | 18.94 | 25.45 | 0.655 | 0 |
| baseline | 16 s | 14.31 | 29.33 | 131.33 | 48.83 | 0.632 | 0 |
| `f3f9f9d` | 2 s | 10.44 | 14.35 | 18.83 | 25.42 | 0.655 | 0 |

Between this commit and `6eed95d`, CPU fell by about 8% and the p99 did not move, though the two were not run in turn.

Every answer was right in all fifty runs. At 2,000 a second, shortly before the tag, `skylark demo` gave a p50 of 9.3 ms, and
78.8 ms without speculation.

The baseline has bugs that were found later: see `model-checks.md`, `simulation.md` and `independent-check.md`.
