# Code that hung while it held the lock of the log was never blamed

**Partly mended.** Hang.

## How it showed

A handler took the lock of standard error and never woke, as one does whose `Display` deadlocks inside `eprintln!`. It kept its node's thread for good, with no verdict and no restart. Nothing
spared the next leader the same step.

## Cause

The watchdog's own warning could not be written, so it took the log for hung, and the code for an innocent that waits to print.

## Fix

Before each line, the watchdog's writer first waits for the file without the lock, and then for the lock alone. While it waits for the lock, the file is well, and so sleep counts.
A standard error that nobody read was taken for a hung log too, which is [mended](unread-stderr.md).

If the file hangs just between those two waits, innocent code is suspected, and gets its second try on another node.

## Test

`a_step_that_hangs_with_the_lock_of_the_log_is_blamed`, in `processes/poison.rs`. The test of [a log that does hang](route-blamed-for-log.md) has a full pipe. A disk that hangs was not staged.

## Cost

None.

## What is left

It needs an application with a logger of its own that writes elsewhere, and code that sleeps for good while it holds that logger's lock: standard output's, say, in a `Display` that deadlocks
inside `println!`. The watchdog's line then waits inside the logger, which looks like a hung log, so sleep is not counted. The code is never blamed, and the next leader runs it too.
On three nodes of one thread each, two were taken, none had restarted 45 s later, and every ingress answered 503.

Leave the logging to Tidewater, and hold no lock of a log while your code formats a value. Else mend the code, and start the nodes with the new build.

No fix was tried. Standard output could be probed as standard error is, but no other logger's lock can be told from its disk, and to count all sleep [blames the innocent](route-blamed-for-log.md).

The test is `a_step_that_hangs_with_the_lock_of_the_applications_own_log_…`, in the same file. Marked as expected to fail.
