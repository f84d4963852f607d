# A permit covered a whole chain, and not its one step

**Open.** Hang.

Found by an independent test of undos and limits.

## How it showed

A chain had a quick step with a limit of one, and then called a mailer that was down. No other run could use the quick step. A chain that had a step five times made five calls at once, at a rate of two.

## Cause

A chain takes all of its permits before it leaves, and gives them back when it is home.

## What was tried

A chain came home after each limited step, and the run's books took the next permit and sent the next part. An independent test found two worse bugs in that, so it was undone:

- Nothing withdrew a later part from its queue. A run that was cancelled or timed out there stayed for the whole period, and then charged.
- Each part's result was journaled. Forty chains that handed on 500 KB each filled the journal, and so did 400 chains of ten limited steps.

A fix must end a waiting chain as a refusal would, and keep what its steps hand on out of the journal.

## Test

`tools/cases/run workflows/chain_keeps_permit` and `tools/cases/run workflows/chain_beats_rate` are expected to fail. `tools/cases/run workflows/queued_part_ignores` and `tools/cases/run workflows/limited_chain_fills` guard against the two bugs of the attempt.
