# Code that hung while it held the lock of the log was never blamed

**Mended.** Hang.

## How it showed

A handler took the lock of standard error and never woke, as one does whose `Display` deadlocks inside `eprintln!`. It kept its node's thread for good, with no verdict and no restart. Nothing
spared the next leader the same step.

## Cause

The watchdog's own warning could not be written, so it took the log for hung, and the code for an innocent that waits to print.

## Fix

Before each line, the watchdog's writer first waits for the file without the lock, and then for the lock alone. While it waits for the lock, the file is well, and so sleep counts.
An application's own logger that hangs is still taken for a hung log, since nothing more is known of it.
So was a standard error that nobody read, which is [mended](bug-unread-stderr.md).

If the file hangs just between those two waits, innocent code is suspected, and gets its second try on another node.

## Test

`a_step_that_hangs_with_the_lock_of_the_log_is_blamed`, in `processes/poison.rs`. The test of [a log that does hang](bug-route-blamed-for-log.md) has a full pipe. A disk that hangs was not staged.

## Cost

None.
