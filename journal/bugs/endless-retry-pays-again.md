# After a restore, an endless retry paid a second time

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. A run with a long journal was retrying a declined payment during the backup, and a later try was approved. Every try was listed with its key.

## Cause

Tries in place share a position, so all their keys looked like those of a step from before the backup. That step's stored refusal used all the lines up.

## Fix

A retryable refusal from before the backup uses up no line by its position. Later tries meet the lines in the list's order.

## Test

`tools/cases/run operator/endless_retry_pays_again`.

## Cost

With a whole log, the refused tries of that one step are repeated under their keys.
