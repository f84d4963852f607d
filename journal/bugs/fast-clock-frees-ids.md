# A leader whose clock ran fast forgot ids early, and they ran again

**Mended.** Wrong answer.

## How it showed

In the simulator, with one machine's clock going at twice the true speed. An id that was to be kept for a minute was free before that, and a
request with it began a second run. Ordinary drift does the same, by about a minute in a week.

## Cause

A shard's age is counted on its leader's clock. A limit on each tick guards against a jump, but not against many small ones.

## Fix

Pings already carry their sender's clock. Every five seconds a node works out how fast each peer's goes beside its own, and age is counted no faster than
the fastest of them. So one fast clock is outvoted, and one slow one is ignored while another peer answers. Age is never counted at more than 255/256, which covers a
drift too small to measure.

A clock that begins to run fast is believed until the next measurement, for ten seconds at most. Two fast clocks bear each other out: like two bad disks, that is
more than three replicas can tell. [That was wrong](two-fast-clocks.md).

## Test

`nor_does_a_clock_that_runs_fast_all_the_time`, in the simulator's `features/time.rs`.

## Cost

Outcomes are kept 0.4% longer, which is 40 minutes in a week.
