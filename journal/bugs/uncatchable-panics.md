# A panic during a panic costs a node's restart

**Open.** Crash.

## How it showed

Known since [panics were first caught](../panics.md#what-remains) (K61), and shown on real processes. The step [fails by name](poisonous-run.md), but only after its node has restarted.

## Cause

Rust aborts the process, and no code can catch that. The verdict is not saved, so a stop of the whole cluster forgets it.

## Fix

The aborting thread holds its shards' state half changed, so it cannot go on. So a trial program ran the code on a spare thread, which the panic hook parked for good at its second panic. That failed:

- The process outlived a `Drop` that panicked. But a mutex that the code held stayed locked, and not poisoned, so its next user would hang, and be quarantined though it was sound.
- A `Display` that panicked inside `panic!` still aborted the process, without a call of the hook.

Every step would also have to change threads twice. Only code in another process, as in a worker, is safe from this.

## Test

`a_step_that_panics_during_a_panic_costs_no_restart`, in `processes/poison.rs`, is expected to fail.
