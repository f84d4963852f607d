# After a restore, a payment is made again if its repeat is turned away and then retried

**Open.** Wrong answer.

## How it showed

An independent test of backups found it. The bank's rate limiter refused the repeat of a listed call, the effect made that a retryable failure, and the next try had a new key.

## Cause

The answer to the repeat counts as the listed call's.

## Why it stays

A listed try that the bank had declined gives the same line and the same kind of failure, and must be followed by a new key. The guides advise reporting such a request as `Unclear`, which is no fix.
A line that could say that its call succeeded would tell the two apart. That has not been tried.

## Test

`tools/cases/run operator/throttled_replay_pays_again`.
