# A slow outside call was blamed for a crash on any thread of its node

**Mended.** Broken promise.

## How it showed

By attacking [the wills](poisonous-run.md). One call was waiting for its outside when a thread that had nothing to do with it crashed. The call was blamed, and its run paused.
A second crash would have held it back for ten minutes. On a quiet node that is any payment that takes a fifth of a second, and the thread may be the node's own, or one
that calls `exit` to stop the program.

## Cause

The only call to stay open was taken to wait for whatever thread had crashed.

## Fix

It is so only if that thread is the calls' own, or was started from there. Its name tells, since Linux gives a new thread that of its starter.

## Test

`a_slow_outside_call_is_not_blamed_for_crashes…` and `an_outside_whose_own_thread_crashes…`, in `processes/poison.rs`.

## Cost

A call that awaits a crash in a pool that was started elsewhere, or on a thread that has a name of its own, is not blamed. The calls' threads are named `calls-N`, and no longer `async-N`.
