# A step whose read was held back was paused for passing its time limit

**Mended.** Hang.

## How it showed

[An independent test](../finds/large-values-fixes.md) of [the window for answers](reads-close-connections.md) found it, so it was never released. 120 clients kept querying a row of 900 KB, through a worker 40 ms away.
A step with a limit of a second read one small row meanwhile. Its run was paused for ten minutes, since the step "keeps passing its time limit".

## Cause

A read's wait was taken off the step's time only when the read was released. `check_connection` (`workers/failover.rs`) went on checking the limit during the wait, and blamed the step's code.

## Fix

The limit is not checked while the node holds a frame of the step. A worker that hangs meanwhile is still closed after 10 s of silence.

## Test

`a_step_does_not_pass_its_time_limit_while_its_read_is_held` in `crates/protocol/src/workers/tests/held_reads.rs`.

## Cost

None.
