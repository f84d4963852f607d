# Code that hung while it held the lock of the log was never blamed

**Mended.** Hang.

## How it showed

A handler took the lock of standard error and never woke, as one does whose `Display` deadlocks inside `eprintln!`. It kept its node's thread for good, with no verdict and no restart. Nothing
spared the next leader the same step.

## Cause

The watchdog's own warning could not be written, so it took the log for hung, and the code for an innocent that waits to print.

## Fix

Before each line, the watchdog's writer first waits for the file without the lock, and then for the lock alone. While it waits for the lock, the file is well, and so sleep counts.
A standard error that nobody read was taken for a hung log too, which is [mended](unread-stderr.md).

If the file hangs just between those two waits, innocent code is suspected, and gets its second try on another node.

That left an application with a logger of its own, whose lock the watchdog does not know. Its line waited inside that logger, and two nodes of three were taken. But if it is the file that hangs, some thread of the process is in a system call that writes.
The watchdog now looks for one in `/proc`, and without one, sleep counts. A thread that is blocked in writing something else still excuses the code.

## Test

`a_step_that_hangs_with_the_lock_of_the_log_is_blamed` and `a_step_that_hangs_with_the_lock_of_the_applications_own_log_…`, in `processes/poison.rs`. The test of [a log that does hang](route-blamed-for-log.md) has a full pipe. A disk that hangs was not staged.

## Cost

None.
