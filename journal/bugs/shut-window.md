# After a slow spell of the outside, a home let in one workflow at a time

**Mended.** Hang. Windows are gone, and a limit that is far from being reached ignores waits: see [the gate](../gate.md). The rest of this page is from before that.

## How it showed

At a few checkouts a second, the gateway slowed gradually and recovered. When the load then rose to 100 a second, 14 were let in,
for as long as clients kept coming, and `status` was content.

## Cause

The ramp opened a window. Its target came from one quick run and was out of reach, so it shrank to one. It had two ways out, and
neither applied: it was always full, and it got as much done as the quiet time in which it had opened.

## Fix

A window lasts 20 s at most. It is judged by measurements that it keeps anyone from repeating, so it must expire whatever they say.
It gets another 20 s only by [showing anew that its queue is real](narrow-outside.md).

Deleting windows would be plainer, but six stories of overload then fail on their waits: see [admission](../admission.md).

## Test

`a_window_that_has_seen_one_quick_run_goes_when_its_cause_has_gone`, in `crates/simulator/tests/features/stuck_homes.rs`.

## Cost

In a lasting overload behind one queue, those admitted wait longer for a moment every 20 s.

## What is left

A wrong window still refuses with room until its 20 s are over. It needs a quiet home whose runs slow gradually, a much quicker run among them, and then a sharp rise in load.
In the simulator, 17 to 70 of 500 a second then got in for ten seconds, though the delay had gone. Without the quick run, nobody was refused after the first second.

Nothing is lost, and it ends by itself. Keep trying. No further fix was tried: until its trial, such a window cannot tell that it is wrong.

The test is `a_wrong_window_refuses_nobody_two_seconds_after_its_cause_has_gone`, in the same file. Marked as expected to fail.
