# A new leader kept code from a worker that had the fix

**Mended.** Hang.

Found by [an independent test of the fixes to budgets, aims and harmful code](../finds/budget-fixes.md).

## How it showed

A handler hung, and its runs paused. A worker with the fix and the same label was started, and a node froze before the old worker was sent SIGTERM. The runs whose steps had a new leader stayed paused.

## Cause

The new leader [inherited the finding](new-leader-forgets-deaths.md), and barred every worker that had the label by then. Before findings were inherited it could end the same way, by finding the harm again.

Reading showed two more flaws in the notes that carry findings. Neither a pardon nor a worker that dialled again took a note back.
And some five hundred findings pushed the verdicts on code that crashes nodes out of the quarantine.

## Fix

A finding also notes which workers are connected, and only those stay barred once one drains. A pardon or a surviving worker leaves a note that voids the finding.
No finding is noted once the oldest verdict and the entries after it fill half of the quarantine.

## Test

`tools/cases/run workers/new-leader-bars-mended-worker`, and `crates/protocol/src/workers/tests/known_harm.rs`.

## Cost

One more note for each worker that has seen a finding. A cluster that has a verdict shares only some 250 further findings, until all its nodes stop together. New leaders count the deaths of later ones anew.
