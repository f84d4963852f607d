# Signals between workflows, signal-with-start, and views

## A signal from a workflow is a step

The receiver's home carries it out, and logs its dedup record and the receiver's line with one tag. So it is resent, recalled and rolled back like any step, and a late copy gets the same answer after the receiver has ended.
A child's step, the other candidate, keeps no such record. Schedules and limits use the same step to wake, ask after, cancel or grant.

A signal to a workflow that has not started fails, retryably, as it fails in Temporal. Keeping it would need a rule for how long.

## Signal-with-start

The start and the signal are in one log entry, so no crash leaves a workflow waiting for the signal that started it. Unlike Temporal's, it does not start a new run under an id that has ended:
here an id stands for one outcome until it expires, which is what makes every request safe to repeat.

## A view is published, not asked for

| option | verdict |
|---|---|
| A query handler that runs inside the workflow, as in Temporal | Each read needs a worker that holds the run, and three SDKs must keep the handler from changing anything. In Rust it cannot borrow the future's variables. |
| **The code publishes a value, as with DBOS's events and Restate's state** | The node answers alone, behind the same barrier as any reply. A replay publishes again, so a view is rolled back with its run and is not stored apart. |

A view goes with its run's execution. So it cannot be read while the run is paused or after its end, and a successor must publish again.
