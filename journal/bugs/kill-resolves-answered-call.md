# After a split, a paused run's kill resolved a call that was answered

**Mended.** Hang.

## How it showed

An independent test of growth found it. The kill waited for a bank that was down, though the charge had been settled.

## Cause

A split leaves dedup records on both sides, and a paused run's recall has no key. So the side that did not own the step took over its stale intent.

## Fix

The parent knows the slots of its open calls. It does not send the intents that stay, and from runtime version 23 it forgets those that move. An intent that no step has asked about since a change of leader still lies on both sides, so a kill also stops asking once any shard says that the step succeeded.

## Test

`features/held_up_split.rs`, `tools/cases/run workflows/kill_resolves_answered_call`.

## Cost

One more item in the log for a split with open calls.
