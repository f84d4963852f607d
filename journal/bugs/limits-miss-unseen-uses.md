# A limit is passed by uses that its queue cannot see

**Open.** Wrong answer.

## How it showed

The ninth check of the promises saw 11 calls at a rate of 10, from a paused worker. The manual admits three more forms: uses that a restore forgets, clock leaps under 75 ms, and a limiter's permit that is given back while a step still runs.

## Cause

A paused caller looks like a dead one. A backup after which nothing was called is the same as one after which the whole rate was used. A short leap looks like a late tick.

## Why it stays

The paused caller is impossible to stop. The test of the restore has two histories with the same backup and list, and asks for different answers. A restored queue could count its window as full, though every daily quota would then stop for a day. To count the listed calls would do the same, since they have no times and may be a whole log. The other forms were not attempted. A period could be lengthened by the longest leap that counts. A permit is now [kept until the steps that were given up under it are over](../safe-defaults.md).

## Test

`a_rate_counts_the_uses_that_a_restore_has_lost`, in the simulator's `features/restore_accounts.rs`, which is expected to fail. The other forms have none.
