# An endless handler, a stack overflow or a double panic stopped every service

**Partly mended.** Crash.

## How it showed

One run with such code took down each leader in turn. An unrelated workflow was answered in 0 to 6 seconds of 30, and neither `kill` nor a restart helped.

## Cause

Nothing remembered what had cost a node its life, so each leader ran it again, and `kill` replayed the run first.

## Fix

Each thread shows which code it is running, by a digest of the shard, the code and its input. A run's number would not do, since a start that dies with its
node comes again under another. The [watchdog](bug-slow-step.md) reaches a verdict in two ways:

- One visit has taken 15 s. Only the thread's own processor time counts, and its sleep outside the store, look by look. So a pause, a
  starved machine and a hung disk add nothing. Meanwhile the shard is excused, so no second node begins the same code.
- The thread has called `abort`. The signal's handler holds it back for a moment.

Code that sleeps may wait for something that is wrong on one machine, and an abort that is neither an overflow nor a double panic may be for want
of memory that others used. Those get a second try, four seconds later, when the first node has its vote again.

It tells the peers, and runs the program again in the same process. The next leader treats the code as if it had panicked: the step fails by name, or
the run is paused with none of its code running, and so can be killed. That is a restart or two, and no lost quorum.

A note on disk of what was running was the other idea. But the next leader has died too before the first is back to read it, and `kill -9` leaves
an innocent note. Here only the code's own act blames it. Verdicts are not saved: pings carry their digest, and a restarted node gets them back from its peers.
It also [keeps them through its own restart](bug-verdict-dies-with-node.md).

## Test

`processes/poison.rs`, `quarantine.rs`, and three stories in `application_code.py`.

## Cost

Code that really needs more than 15 s at a stretch fails or is paused. An endless step stalls its shard for that long, and twice if it sleeps. Each new poisonous input costs a
restart, and each paused run one more after all nodes have been stopped at once. For a minute, a shard refuses the same handler the same input.
A new message, and a field in pings.

## What is left

Code that calls `exit`, faults in `unsafe`, or has the system kill the process for its memory still takes down each leader in turn, since
those look like a kill from outside. So does a route that overflows its stack, on each ingress that is asked, and a `Deserialize` that the
runtime calls only to compare or check an input. It needs such a defect in the application. Mend the code and start the nodes with the new build.

If a machine is down when a verdict restarts another node, their shards have no quorum until it is back.

`a_step_that_calls_exit_ends_one_node_at_most`, in `processes/poison.rs`, shows the first.
