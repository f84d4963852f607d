# A large, busy shard's replica was never rebuilt

**Mended.** Hang.

## How it showed

With 4 GB of rows, and a load of a fifth of what a transfer carries, an emptied replica was sent nine whole copies in five minutes and still had no vote. Nothing was logged.

## Cause

A copy was of one checkpoint, and needed all the log since. The leader keeps at most 512 MB of that, so the copy was out of date when it arrived, and began again.

## Fix

A transfer now moves on to each checkpoint that its sender saves. It reads the rest of the rows from the new one, and sends that checkpoint's changes to the rows already sent as *amendments*,
ahead of further rows. So what arrives is the last checkpoint, and only the log since that is needed, whatever the shard's size. The receiver's store lays amendments on top of the staged rows.

It ends if the link carries more than the rows change, which a follower needs anyway. If 128 MB of amendments wait, the copy begins again and the log says why.

Keeping more log only moves the cliff. Slowing the shard for the copy would let one slow disk hold up a quorum that is well.

## Test

`a_replica_of_a_large_shard_is_rebuilt_under_a_steady_load`, `a_copy_that_moves_on_from_checkpoint_to_checkpoint_adds_up_to_the_last`, and
`the_latest_amendment_to_an_install_wins_even_if_they_fill_several_runs`. The random seeds amend snapshots too.

## Cost

Chunks may carry amendments, which changes the protocol. While it sends a copy, a replica goes through each checkpoint's rows once on its own thread. A receiver holds up to 32 MB of amendments in memory.
