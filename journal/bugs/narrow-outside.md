# An outside that takes only so many calls a second is flooded in an overload

**Partly mended.** Broken promise.

## How it showed

A gateway took 50 charges a second, in turn, and 500 clients came. For 40 s its queue was mostly under half a second. After 70 s
it was 58 s long, and nearly every client that got in was told that no answer had come in time. Nothing was lost.

## Cause

A home takes the time of an outside call for a distance, and widens its bound by it. If that time is the outside's own queue, only
a window holds it back. But [a window lasts 20 s](shut-window.md). Each time it went, the queue grew for seconds before the
next one opened, which took the last one's wait for its base. After three or four, none opened.

## Fix

A window spends its last 3 s at twice its usual size. If even the quickest runs then take 1.3 times as long, its queue is real,
and it gets another 20 s at its old size and with its old base. A wrong window holds back no queue, so doubling it lengthens no
wait, and it goes as before. When one goes, the home also forgets how long calls take, or its slow start would not be slow.

**After a sudden rush** a window opened behind 6 s of the outside's work. Those runs became overdue and left it, so it seemed to get nothing
done, and went as a wrong one. The next opened later, behind more. An overdue run that ends now counts as work done for the home's window.
Of 50 calls a second, 49 are then answered in time over a minute, where 21 were.

## Test

`a_narrow_outside_is_not_flooded_when_its_window_grows_old` and `nor_is_it_by_a_sudden_rush`, in `crates/simulator/tests/features/overload.rs`, for which the
simulator's outside can now take calls in turn. `checks/stories/run get_in_first` needs it too.

## Cost

In a lasting overload behind one queue, those admitted wait twice as long for 3 s in 20.

## What is left

It needs an outside that queues calls, and either of these. Both are from the simulator, with 50 calls a second and nodes of eight cores.

- **A rush that lets in 20 s of its work before a window opens:** twenty times its rate. The window's life is over before the backlog is.
- **Several homes that share it.** Each sees so few answers that the wait is seconds long before its rise is believed. Then no window opens, and nobody is refused for a long time.

The outside stays busy and every run ends, but few clients hear of it in time. Limit arrivals in front of the cluster.

One remedy was tried: an overdue run that ends gives its time to the home's lane, unless a shard on its way was silent. With three homes
and with ten, some were then refused, but no more were answered in time. Nor were they after the larger rush.

The test is `nor_is_it_by_a_rush_at_three_homes`, in the same file. Marked as expected to fail.
