# Calls that came first and were never answered held up all others of their effect

**Mended.** Hang.

## How it showed

In the simulator, on nodes of 2 GiB. A new leader's first 500 calls of an effect went to a destination that was down. Of twenty sound calls a second that followed, none was made in a minute.
With `with_small_results()` each took under 50 ms, and so Skylark was not affected.

## Cause

[Until an effect's first answer](runs-that-grow.md), a leader makes four calls a second, oldest first. Only a clear answer ended that. So steps that
give up after some attempts would also have failed only four a second, for as long as their outside was down.

## Fix

An unclear answer ends the wait too. So it lasts for one attempt at most, which by default is a minute for an outside that hangs.

## Test

`payments_that_get_no_answer_do_not_hold_up_the_rest_for_having_come_first`, in `crates/simulator/tests/features/dead_outside.rs`.

## Cost

After an unclear first answer, nothing is set aside for the calls that follow, as after a small one. That is among [what is left](runs-that-grow.md#what-is-left) of runs that grow.
