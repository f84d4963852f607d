# After a split, a paused run's kill resolves a call that was answered

**Open.** Hang.

## How it showed

An independent test of growth found it. The kill waited for a bank that was down, though the charge had been settled.

## Cause

A split leaves dedup records on both sides, and a paused run's recall has no key. So the former owner takes over its stale intent.

## Why it stays

It was not attempted. Dedup records would need their slots, which changes the checkpoint. [The wrong answer](kill-during-split.md) from the same cause is fixed.

## Test

`tools/cases/run workflows/kill_resolves_answered_call`.
