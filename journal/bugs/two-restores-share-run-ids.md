# Two restores of one backup gave out the same booking code

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. With one cluster file and the same lists, it took about a thousand pairs of homes.

## Cause

Every machine must fill its store alike, so the terms follow from the files. Only an election's skip of some hundreds of terms was random.

## Fix

In a restored cluster each leader's first serial is random, below 2^35. A wider skip of terms was rejected: overrides and restores are recognised by leaps of 2^20 and 2^24, and a skip below those is too narrow.

## Test

`tools/cases/run operator/second_restore_repeats_codes`.

## Cost

In a restored cluster a run id takes up to four more bytes, and a booking code five more characters.
