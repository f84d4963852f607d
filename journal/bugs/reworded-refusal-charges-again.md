# A retry repeated a charge if its attempt reworded a refusal

**Mended.** Wrong answer.

Found by [an independent test of released programs](../finds/released-programs-2.md). It was a lead from reading, which the simulator confirmed.

## How it showed

An attempt charged a card, and then turned its child's refusal into `Failure::retryable("come back later")`. `6fd6bd7e` gave up. This build charged ten times.

## Cause

The fix for [a poll that gave up](poll-gives-up.md) took a failure for a refusal only if it quoted the refusal's reason.

## Fix

Words no longer count. An attempt whose code was given a retryable refusal is not repeated if any of its steps stands. A refusal that an inner retry has overcome never reaches that code, so the poll still goes on.

## Test

`crates/simulator/tests/features/reworded_refusals.rs`.

## Cost

A poll whose own code ignores a refusal gives up at its next "not yet", as on `6fd6bd7e`. The runtime cannot tell that from a rewording, and a second charge is the worse mistake. The guide now says so.

Code that turns a failure that is not retryable into a retryable one still repeats its steps, as on `6fd6bd7e`, even if that failure is a step's last refusal. That is how the guide has code read again after a conflict.
