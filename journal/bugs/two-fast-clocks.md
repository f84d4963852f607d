# Two fast clocks freed ids early

**Mended.** Wrong answer.

## How it showed

The manual admitted it. Ids that were to be kept for an hour ran again after 90 s.

## Cause

Age went by the fastest peer. Going by the slowest was not enough: by a clock at 200 times the speed, a sound peer seemed gone between two of its pings, and its pace was forgotten.

## Fix

Age goes by the slowest peer that answers, whose pace is kept for six hours. The first fix counted dead peers too, and one late ping then slowed every rate (`operator/dead_peer_slows_rates`). A peer's pace is the better of its last two windows, so one late ping slows nothing. A clock that begins to run fast is believed for 15 s.

## Test

`tools/cases/run http/k26-fast-clocks-free-ids`.

## Cost

One slow clock lengthens retentions and the periods of rates while its node is up.
