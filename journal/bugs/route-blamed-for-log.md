# A route that printed while the log hung was blamed, and its node restarted

**Mended.** Crash.

## How it showed

A node's log was a pipe that nobody read for 17 s. A route printed, and waited. After 15 s it was convicted of a hang, and the node restarted. A handler would have been spared.

## Cause

Sleep is not counted while the log hangs, but the watchdog learns of that only by writing to it. It warns of a handler after a second, and so finds out. Of
[a route](poisonous-run.md) it said nothing.

## Fix

It warns of a route after a second too.

## Test

`a_route_that_waits_for_a_log_that_hangs_is_not_blamed`, in `processes/poison.rs`.

## Cost

None.
