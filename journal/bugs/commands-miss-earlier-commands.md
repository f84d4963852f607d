# A repeated restart stopped two machines, and `undrain` did nothing after a growth

**Mended.** Broken promise.

## How it showed

An independent test of the commands found both. `restart --rolling` was run again while a machine gave notice. And on one host, a machine stayed empty after `drain`, `grow` and `undrain`.

## Cause

A node that is stopping still counts as caught up. A growth on one host leaves drained machines out of the layout.

## Fix

`restart` waits for any other machine's node that is stopping. `undrain` proposes a growth that has the machine again.

## Test

`tools/cases/run operator/repeated_restart_stops_two`, `tools/cases/run operator/undrain_after_grow_does_nothing`.

## Cost

None.
