# With a standard error that nobody read, code that slept for ever was never blamed

**Mended.** Hang.

## How it showed

Found by reading, and then staged. An application logs to standard output, and its standard error is a full pipe. A handler that slept for ever
kept its thread for good, and the watchdog's lines never reached the log.

## Cause

Sleep is not counted while the log hangs, since the code may only be waiting to print. To tell that from code that keeps the log's lock, the watchdog waited for
standard error before each line, wherever the line was to go.

## Fix

A second thread waits for standard error, and no line waits for that. The log hangs if the line itself is stuck, or if both the lock and the file are. If the lock
is free, no code is waiting to print.

## Test

`a_step_that_hangs_is_blamed_though_nobody_reads_stderr_if_the_log_is_elsewhere`, in `processes/poison.rs`.

## Cost

One more idle thread. Foreign code that writes to a full standard error without Rust's lock, in an application that logs elsewhere, counts as sleeping.
