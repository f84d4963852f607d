# A node that was told to stop during slow code skipped its handover

**Mended.** Broken promise.

## How it showed

A handler kept the main thread for 7 s, and the node got a SIGTERM meanwhile. After 5 s it ended "without a handover", as in a crash, although
such code is allowed 15 s.

## Cause

A main thread with no turn in 5 s was taken for stuck. And for slow code on any thread, the 4 s that a handover may take ran on.

## Fix

The watchdog notes the time for as long as it excuses a thread. That counts as a sign of life, and a handover's time runs from then, as it
does from the last outside call. Code that never returns still ends the stop at its 15 s, and a thread that is stuck in anything else after 5 to 10 s.

## Test

`a_node_that_is_told_to_stop_during_slow_code_still_hands_over`, in `processes/poison.rs`.

## Cost

A stop waits for the slow code that is under way.
