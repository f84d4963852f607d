# `compensate` does not return while over 128 other branches send steps without a pause

**Open.** Hang.

## How it showed

In the simulator, 200 branches each sent one step after another, until a `compensate` beside them should return. It did not, and the run failed at its limit of 10,000 chains.
Its undos then ran, so nothing was left standing.

## Cause

An undo [waits for the steps that are waiting for their turn](bug-undo-overtakes-queued-step.md). Turns are not fair: a branch whose step is back sends its next at once, and those
that wait are woken only when half the places are free. So the queue never empties. Before that fix the undo went ahead, and could leave such a step standing, which is worse.

## What is left

It needs an undo that is named apart, more than 128 steps at once, and branches that go on until `compensate` has returned. Stop them first, or have fewer. The test is
`nor_for_ever_behind_a_crowd_that_never_rests` in `features/undos.rs`.

No fix was built. Sending the queued steps at once would break the bound on a run's memory. Holding new steps back while `compensate` waits would stop the run for good, if the code had set that future
aside. Turns in the order of asking would mend it, with `compensate` waiting only for those that asked before it. They must pass over a future that is set aside, and would reorder the steps of every wide run.
