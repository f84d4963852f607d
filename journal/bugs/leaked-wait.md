# A timer that outlived its run committed an entry that no replica could apply

**Mended.** Crash.

## How it showed

A workflow leaked a `sleep` and returned. Every replica of its shard panicked, and did so again after each restart.

## Cause

The leaked wait kept its alarm, which was journaled after the run's end. Applying a line asserted that its run was there.

## Fix

A run that has ended has no alarm. And the state machine passes over a line whose run is gone, so that no such entry is fatal.

The other ways in which applying an entry can fail were read for what an application or a client can reach:

| it fails if | |
|---|---|
| an entry comes out of order, or an action gets two verdicts | Only the leader's own bookkeeping decides these. |
| a write about a run has no origin, or an ending's key is not an id | The runtime makes these, and a table's name cannot begin as an ending's key does. |
| a counter overflows | Its sum has 128 bits, and each change 63. |
| a counter's or a pool's row cannot be decoded | **Reachable:** a table whose name held the byte that marks a counter could write that row. Such a name now fails the step. |

## Test

`a_wait_that_outlives_its_run_harms_no_node`, and `features/table_names.rs`.

## Cost

None.
