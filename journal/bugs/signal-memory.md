# Signals ignored the shard's bound, so nodes ran out of memory again after every restart

**Mended.** Crash.

## How it showed

A client sent large signals to long-lived runs. With 2 GiB a process, nodes died at about 400 MiB of them, and again at each restart.

## Cause

Only starts were checked against the shard's room. Signals could take each of 50,000 runs to 16 MiB. And the room was a fixed
number, whatever the node's memory and however many shards it held. Children's inputs did not count, and nor did the journal of a
run that was paused or waited to be replayed.

## Fix

A signal gets 503 once the shard holds twice its room, or three times if the signal is small. Repeats, cancellations and kills
always get in, and so does a last KiB of signals for each run.

The room is now also in bytes (`shard/workflows/room.rs`): a thirty-second of a node's memory, divided by the workflow shards that it
holds, led or followed. Nodes tell their memory in the answers to pings, and a leader goes by the replica with the least. What a run
holds is in memory about five times, so three rooms are half of it. Children go by inputs alone, in the same tiers as by number,
since what their parents have gathered must not keep them out.

Steps' results are counted, but [cannot be refused](runs-that-grow.md). A node that is given less memory than it had, or more
shards, may find more than fits.

## Test

`a_shard_that_is_full_takes_no_large_signals_without_end`, `memory` in `crates/simulator/tests/features`, and `checks/stories/run fit_in_memory`.

## Cost

A small node holds fewer runs than before: with 2 GiB, about 60,000 small ones in all its shards, or 64 MiB of inputs. On a shard
that is full, a run that needs a large signal waits until others have ended, or have been cancelled. The answer to a ping has one more field.
