# After a restore, a payment is made again if its repeat is turned away and then retried

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. The bank's rate limiter refused the repeat of a listed call, the effect made that a retryable failure, and the next try had a new key.

## Cause

The answer to the repeat counts as the listed call's.

## Fix

A listed try that the bank had declined gives the same line and the same kind of failure, so the runtime cannot know which it has. It now says so: a retryable refusal of the repeat of a call's last listed try fails the step in doubt.
An earlier try is followed by the next, under that one's listed key. An effect that may repeat after a restore is retried as before.

Two other ways were rejected. To keep the key until the call succeeds would give a declined payment its old refusal for ever. A field for the call's outcome would add nothing, since a declined call can be left off the list.

## Test

`tools/cases/run operator/throttled_replay_pays_again`, and the simulator's `features/restore_refusals.rs`.

## Cost

A run whose last listed try really was declined now fails in doubt, unless the list leaves declined calls out.
