# An outside that takes only so many calls a second is flooded in an overload

**Partly mended.** Broken promise.

## How it showed

A gateway took 50 charges a second, in turn, and 500 clients came. For 40 s its queue was mostly under half a second. After 70 s
it was 58 s long, and nearly every client that got in was told that no answer had come in time. Nothing was lost.

## Cause

A home takes the time of an outside call for a distance, and widens its bound by it. If that time is the outside's own queue, only
a window holds it back. But [a window lasts 20 s](bug-shut-window.md). Each time it went, the queue grew for seconds before the
next one opened, which took the last one's wait for its base. After three or four, none opened.

## Fix

A window spends its last 3 s at twice its usual size. If even the quickest runs then take 1.3 times as long, its queue is real,
and it gets another 20 s at its old size and with its old base. A wrong window holds back no queue, so doubling it lengthens no
wait, and it goes as before. When one goes, the home also forgets how long calls take, or its slow start would not be slow.

## Test

`a_narrow_outside_is_not_flooded_when_its_window_grows_old`, in `crates/simulator/tests/features/overload.rs`, for which the
simulator's outside can now take calls in turn. `checks/stories/run get_in_first` needs it too.

## Cost

In a lasting overload behind one queue, those admitted wait twice as long for 3 s in 20.

## What is left

It needs an outside that queues calls, and a rush so sudden that several seconds of its work are let in before a window opens: in
the simulator, ten times its 50 calls a second, at a node of eight cores. Those runs become overdue and leave the window, which
then measures nothing true. The outside stays busy and every run ends, but few clients hear of it in time. Several homes that share
the outside fare worse, since doubling one window lengthens the queue too little. Limit arrivals in front of the cluster.

The test is `nor_is_it_by_a_sudden_rush`, in the same file. Marked as expected to fail.
