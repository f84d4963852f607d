# A step failed for good, and an outside call reported it, because of a row that was then rolled back

**Mended.** Wrong answer.

Found by an independent test of speculation.

## How it showed

A worker's handler read an unsaved row, which made it pass the limit on uses. Its run failed and sent an apology, and a query got 422. The row never came to exist. A run could likewise be shown as paused, with a reason that quoted such a row.

## Cause

An attempt that the leader cuts short has only some of its uses, and those were dropped if they were too costly to replay. So its failure depended on nothing. The same held for a reply too large for a frame, for a use that was refused, and for the reports that pause a run.

## Fix

Such an outcome waits for all unsaved writes to its key's slot. If one is discarded, or the attempt was part of a line, the step is sent again by itself. A report waits at the barrier.
At first the uses that it had were validated again after the wait, which on a busy key they never passed (`tools/cases/run workers/refused-step-on-busy-key`, from an independent test of this fix). So none are kept. [The decision](../unknown-reads.md) lists every path.

## Test

`tools/cases/run speculation/failure_outlives_its_cause`, `tools/cases/run speculation/query_refused_on_unsaved_row`. Also `features/remote_steps/unsaved_causes.rs`. The simulator's `nothing_early` checks such a failure against what the handler truly read.

## Cost

Such a failure or report waits a flush, and the leader looks through its undecided actions once for each.
