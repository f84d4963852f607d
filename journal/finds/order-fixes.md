# Operators' aims, signed relays, widened inputs, and workers' timers and labels

Against 2bd52e7e, with f2e257bf for comparison.

## timer_by_the_clock_never_fires (hang; new in 066fc7f2)
- Promise: P124: a run that does not fit its code is paused, with the reason.
- Trigger: no fault. A worker's workflow takes a timer's time from the system's clock, and sleeps long enough to be evicted.
- Got: the timer fires and is set again without end, 2 of 2. f2e257bf pauses the run.
- Cause and fix: [its page](../bugs/timer-by-the-clock-never-fires.md).
- `timer_by_the_clock_never_fires	hang	timer_by_the_clock_never_fires.py	20`

## wrong_number_pauses_linked_step (hang; new in 115bb59d)
- Promise: P63: an acknowledged workflow ends.
- Trigger: no fault. A worker's workflow passes a client's -1 to a linked step that takes a `u32`.
- Got: the run pauses until a build that never comes. f2e257bf and 6fd6bd7e fail it as a defect.
- Cause and fix: [its page](../bugs/wrong-number-pauses-linked-step.md).
- `wrong_number_pauses_linked_step	hang	wrong_number_pauses_linked_step.py	10`

## What the signatures cost

Skylark on three machines under TLS, with the link between two of them cut. Each run is 10 s of `skylark load`, and the two builds took turns.
They had the `ci` profile and shared four cores of a busy host with the generator, so only large differences count.

| checkouts a second | build | median to the gateway, ms | p99, ms | CPU for a checkout, ms |
|---|---|---|---|---|
| 500 | f2e257bf | 5.8, 5.4, 6.1 | 22, 14, 20 | 1.50, 1.48, 1.52 |
| 500 | 2bd52e7e | 6.9, 6.8, 6.8 | 30, 16, 20 | 1.73, 1.47, 1.54 |
| 3,000 | f2e257bf | 35, 98, 44 | 133, 1,182, 235 | 0.45, 0.44, 0.48 |
| 3,000 | 2bd52e7e | 34, 84, 36 | 165, 786, 213 | 0.49, 0.44, 0.45 |

No checkout was refused, and the books balanced in all twelve.

## What held

- An upgrade from 6fd6bd7e across that cut, a machine at a time and then `finish-upgrade`, under 300 checkouts a second: 21,152 right answers, and the books balanced. Work stalled for 7 s while the relay restarted.
  `restart --rolling` waits while the link is cut, and `finish-upgrade` must be given at the relay.
- `kill` and `cancel` of a run that continues without pause, and a kill with up to 0.2 s between the 428 and the next try.
- One search for paused runs reset the shortened timers of 3,000 sleeping Python runs, in 5.5 s.
- Seven labels, renamed by four deploys in a row. The run was found by each new name, and had room for an eighth.

## Leads

- Listings across splits and long cycles of waits were read, and run only in the simulator. The console's orders were only read.
- Each signature is made on a node's main thread. With many peers behind bad links, or RSA keys, it may cost more than above.
