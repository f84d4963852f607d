# With workers and a slow flush, an overload costs a third of the goodput

**Open.** Broken promise.

## How it showed

The simulator's tests of load were [played with all code in workers](../eased-tests.md#k142-tests-of-load-with-workers). One offers three times a capacity of 4,000 runs a second, with a flush of 200 ms, and demands 85% of it.

| build | code | answers a second |
|---|---|--:|
| `6fd6bd7e` | two workers, windows of 256 | 3,933 |
| `daa18448` | linked | 4,008 |
| `daa18448` | two workers, windows of 256 | 2,481 |
| `daa18448` | two workers, windows of 4,096 | 2,650 |
| `daa18448` | eight workers, windows of 4,096 | 2,411 |

The rest are refused. It has not been tried on real processes.

## Cause

Not known. One of the changes since `6fd6bd7e` made it, and they have not been bisected. Wider windows and more workers do not help.

## Test

`long_trips_let_no_overload_of_workers_run_away`, in the simulator's `features/long_trips.rs`, is expected to fail.
