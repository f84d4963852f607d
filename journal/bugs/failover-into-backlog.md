# A leader that was voted out amid a backlog closed 1.7% of a run's payments

**Mended.** Broken promise.

## How it showed

`exact-rollback-six` failed once, at `bc49498`: 1,472 of 85,873 checkouts were unresolved, and 44 were rolled back that no injected crash explains.
Two seconds after three machines came back, a node that led `payment/2` was found unwell and lost the lead.

## Cause

The record is gone, so this is from the code of that time. A slow leader had to drain its calls before it could hand over. With a backlog and a flush of 300 ms it could not in time, so it
stepped down, which lost its unsaved work. Its successor then closed every intent that it inherited, and at that flush the window lets a whole backlog in at once.

## Fix

Both went with [testimony](../doubt.md#testimony), in `ef46e97`, though nobody went back to this failure. A handover drains nothing and loses nothing, and a leader that lives says what it never called.
It was staged again on real processes: three machines dead for 10 s, and then a leader of `payment` frozen or slowed for 2.5 s as soon as all had caught up. Three such rounds left 137 of 64,543 unresolved, the crashes' own included.

The scenario itself passed on a crowded host. It failed on one so starved that the check took up to 30 s to notice a refused connection, with 2,226 of 128,302 unresolved. But 2,146 of those charges did reach the
gateway, after their `resolve`, and the leaders of five of the six shards had not changed. The gateway is part of the check's process, and had left them unread past the 10 s that Skylark waits for an answer. Such closings are the
gateway's, though the judge counts them against the nodes.

## Test

`a_leader_that_is_voted_out_with_a_whole_backlog_in_one_slow_flush_and_comes_back_closes_none_of_it`, in `scenarios/takeover.rs`.

## Cost

None beyond testimony's.
