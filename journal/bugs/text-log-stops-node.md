# A disk that hung stopped its node by way of the text log

**Mended.** Broken promise.

## How it showed

[An independent test of the core under strain](../finds/strain.md) froze the file system of `payment`'s leader under ten slow charges. All ten failed as `payment_unresolved`. With the logs on another disk, all were confirmed.

## Cause

Each thread wrote its own lines. The main thread blocked on one, and answered no inquiry about its calls.

## Fix

A thread of its own writes the lines. Up to 4 MiB wait for it, and further lines are dropped and counted. A node that stops or restarts waits up to 2 s for them.
The watchdog's logging thread still waits for its lines, since that is how it learns that the log hangs. That wait is why the queue is our own.

## What is left

A panic's message, and the lines of an application that sets up its own logger, are still written by the thread that has them.

## Test

`tools/cases/run log_waits_for_disk`.

## Cost

A process that is killed may lose its last lines.
