# A change of tokens stopped a node whose disk hung, or whose sibling was paused

**Mended.** Hang.

## How it showed

[An independent test of the core under strain](../finds/strain.md) paused one node of a local cluster while it saved a layout, and the other two stopped with it. It also created a token while a former leader's disk hung, and that node's ten open calls were closed.

## Cause

The main thread saved each new layout, with four syncs. It first took `plan.lock`, which all nodes of one folder share.

## Fix

A node works with a new layout at once, and two threads save it. One writes the copy in the node's data folder, which needs no lock. Until that is durable, `driver/saving.rs` holds back all that relies on it:
flushes and changes to the store, the list of hosts, answers to polls, and the reply to whoever brought the layout. The protocol sees only a slow flush.

The other thread writes `plan.json`. Only the reply to a change of nodes, shards or runtime version waits for that, and for 5 s at most. A start already brought the plan up to the data.

The other option was to save on a thread and take the layout up afterwards. The node would then have had to ignore every peer with the newer layout, and so would still have missed the inquiries about its calls.

## What is left

The main thread still waits when it first marks its cluster as founded, and when it saves the list of hosts: after a new claim, a decommissioning or `finish-upgrade`. A process that starts with a plan behind its data still waits for `plan.lock`.

## Test

`tools/cases/run paused_node_holds_plan_lock storage/token_change_waits_for_disk`, and `a_save_that_hangs_holds_up_no_poll_and_is_followed_by_the_newest_shape` in `crates/node`.

## Cost

Two more threads, which mostly sleep. A change of the layout holds flushes up for two syncs, where it used to stop the node for four.
