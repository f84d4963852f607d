# A snapshot never arrived over a narrow link

**Mended.** Hang.

## How it showed

At 10 Mbit/s, an empty replica of 12 MB was sent 126 MB in 102 s and still had no vote.

## Cause

The receiver asked again every 300 ms, and each time was sent the whole chunk of 512 KiB. Below 14 Mbit/s the copies queued
faster than they left, until the transfer stalled for 5 s and began again. Below 1 Mbit/s a single chunk took that long.

## Fix

The receiver waits twice as long as the last chunk took, and doubles that with each repeat. The sender makes each chunk no
larger than the link carried in a second last time, down to 8 KiB.

## Test

`an_empty_disk_is_refilled_at_ten_megabits_a_second` and `…_at_half_a_megabit_a_second`, in `crates/simulator/tests/scenarios/narrow_link.rs`.

## Cost

A chunk that is lost twice in a row is asked for later than before.
