# With workers and a slow flush, an overload costs a third of the goodput

**Mended.** Broken promise.

## How it showed

The simulator's tests of load were [played with all code in workers](../eased-tests.md#k142-tests-of-load-with-workers). One offers three times a capacity of 4,000 runs a second, with a flush of 200 ms, and demands 85% of it.

| build | code | answers a second |
|---|---|--:|
| `6fd6bd7e` | two workers, windows of 256 | 3,933 |
| `daa18448` | linked | 4,008 |
| `daa18448` | two workers, windows of 256 | 2,481 |
| `daa18448` | two workers, windows of 4,096 | 2,650 |
| `daa18448` | eight workers, windows of 4,096 | 2,411 |
| with the fix | two workers, windows of 256 | 4,010 |

The rest are refused. On real processes of a busy host, an overload confirmed 13,247 and 13,890 checkouts before the fix, and 14,494 and 16,739 with it.

## Cause

A home widens its bound by part of a place for each trip that begins. That part must be under one, or each start makes room for the next.

A linked run's first trip includes the commit of its end. In this test it is allowed 600 ms, and earns 0.71 of a place. A remote run has no chain when it starts, so it was counted as two trips of 300 ms:
the commit at its start, and the chain at its first decision. Each earned 0.55, or 1.09 together.

So once a few places were free, the whole waitlist came in. A trace showed the runs under way jump from 3,345 to 12,953 within 150 ms. They then queued for longer than their clients waited.

`6fd6bd7e` counts in the same way. It is not known why the test passes there, since the changes were not bisected.

## Fix

A remote run earns nothing until its first decision. Its first trip is then counted once, as a linked run's is. Linked runs are counted as before.

The cost is that the bound widens one worker's answer later. So at a slow flush a home takes fewer starts while its workers are away: a pause of 2.5 s got about 80 refused, and none before.

At first a run earned nothing at all if that decision was to wait. With far workers, [a third of such starts were refused](../finds/admission-with-workers.md). Such a run now earns its commit as it gives up its place.

## What was ruled out

Turning these later changes off, all together, gave 2,485 a second: seniority in the waitlist, an effect's share of a worker's window, recording by the worker that got the answer, and two rules for an effect's first calls.

## Not tried

By the code, a linked run that awaits the time or a random number before its first chain is still counted as two trips. So is a remote run whose first decision is followed by another before any chain.

## Test

`long_trips_let_no_overload_of_workers_run_away`, in the simulator's `features/long_trips.rs`, and `a_slow_flush_makes_room_for_runs_whose_workers_first_answer_is_to_wait` in `features/far_workers.rs`.
