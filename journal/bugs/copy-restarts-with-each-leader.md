# A slow store sent the lead to and fro, and no replica was rebuilt meanwhile

**Mended.** Hang.

## How it showed

Under a steady load, a shard's first node took 5 s for each checkpoint. The lead changed hands every few seconds. An emptied replica, whose copy needed twelve, had no vote after ten minutes.

## Cause

A node whose [store falls behind](store-falls-behind.md) hands its shards over, and the coordinator handed them back as soon as a checkpoint was saved. And each new leader's offer made the
receiver drop the copy that was under way.

## Fix

- A node tells the coordinator when its store is behind, and is handed nothing until five seconds have passed without that.
- A receiver stays with its sender, leader or not, for as long as chunks keep coming. A checkpoint holds only committed entries, which every later leader has. An override is the exception,
  so a leap in terms still begins the copy again.

## Test

`the_lead_is_not_handed_back_to_a_node_whose_store_keeps_falling_behind` and `a_replica_is_rebuilt_though_the_lead_changes_hands_more_often_than_a_copy_takes`, in
`crates/simulator/tests/rebuild_under_load.rs`.

## Cost

If a sender dies, its successor's copy begins up to 2 s later. Reports to the coordinator are one byte longer, in wire version 19.
