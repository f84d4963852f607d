# A permit covered a whole chain, and not its one step

**Mended.** Hang.

Found by an independent test of undos and limits.

## How it showed

A chain had a quick step with a limit of one, and then called a mailer that was down. No other run could use the quick step. A chain that had a step five times made five calls at once, at a rate of two.

## Cause

A chain takes all of its permits before it leaves, and gives them back when it is home.

## What was tried

A chain came home after each limited step, and the run's books took the next permit and sent the next part. An independent test found two worse bugs in that, so it was undone:

- Nothing withdrew a later part from its queue. A run that was cancelled or timed out there stayed for the whole period, and then charged.
- Each part's result was journaled. Forty chains that handed on 500 KB each filled the journal, and so did 400 chains of ten limited steps.

## Fix

A chain still takes all its permits before it leaves, so it never waits in a queue halfway. The rest is in `workflows/limited_chains.rs`, from runtime version 23.

- A slow chain is sent again. When a copy finds a limited step settled, that shard tells the home. If the chain has the step no more, the run journals that and gives the permit back. A quick chain pays nothing.
- A chain that has a step more often than its rate allows is sent cut short, and longer after each period. Dedup records answer for the steps that have run. The journal gets only the time at which each part came home, so a new leader does not begin the wait again.

Neither kind of line counts toward the journal's limits, and neither needs a patch.

## Test

`tools/cases/run workflows/chain_keeps_permit`, `tools/cases/run workflows/chain_beats_rate`, and the simulator's `features/limited_chains.rs`. `tools/cases/run workflows/queued_part_ignores` and `tools/cases/run workflows/limited_chain_fills` guard against the two bugs of the first attempt.

## Cost

One more message and two more kinds of journal line. A chain that is held to a rate stays in memory and, like any chain under way, is stopped by a kill but not by a cancellation. A chain that is stuck, or rests, before its limited step still holds that permit. At first [a resting chain held them all](resting-chain-keeps-permit.md).
