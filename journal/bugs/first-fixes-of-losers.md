# The first fixes of losers and twins had twelve faults of their own

**Mended.** Lost data.

Found by an independent test of that change, before any release had it.

## How it showed

| case | showed as |
|---|---|
| `second_batch_stalls` | 2,000 children that waited for their cancelled twins stopped the node's thread |
| `twin_child_with_map`, `twin_child_replay_pauses` | equal maps in another order were no twins, so a room was lost, or a replay paused |
| `twin_with_named_undo`, `spawned_twin_is_reversed` | a twin with a named undo, or a spawned one, was reversed unnamed |
| `child_waits_for_stuck_loser` | a spawn that called for help waited for the stuck step |
| `compensate_skips_kept_chain`, `join_with_grace_is_kept` | a chain counted as kept after `compensate`, or after it had lost a second race |
| `empty_compensate_refuses` | in a Rust worker, a compensation with nothing to do refused a fallback |
| `kept_chain_hides_charge` | before `finish-upgrade`, a kept chain's charge was not named |
| `forever_ends_on_old_worker`, `read_signal_listed_unread` | with the last release's Rust worker, an endless retry ended, and read signals were listed as unread |

## Cause

Children were compared byte by byte, in a scan for each waiter. A branch's place was fixed at its first poll. A worker guessed what the node owed. Two changes to what a worker sends had no patch.

## Fix

Cancelled children are indexed by the values in their inputs (`child_twins.rs`), and a waiter watches one child. A spawn waits only for a loser whose key is in its input, and is otherwise named. A branch follows its future, and a compensation ends the keeping. A worker counts only undos that it is sure of. Both changes have a patch.

## Test

The cases above, in `tools/cases/rust`.

## Cost

A Rust worker of the last release pauses a run in which a newer one has begun `Retry::forever()`, until a newer one takes it.
