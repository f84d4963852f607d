# A node whose store fell behind grew without bound

**Mended.** Crash.

## How it showed

With 500 ms syncs on one node, at 5,000 checkouts a second, it grew by 21 MB a second: 1,997 MB of memory and 1,287 MB of log after 80 s. It needed nearly as much to start again.

## Cause

The log shares one sync among many flushes, and keeps up. The store syncs every 256 KiB, and does not. Nothing pushed back while a checkpoint was unsaved.

## Fix

A node adds up the bytes that its replicas have logged while each waits for a checkpoint. Past 64 MiB, those replicas drop the entries from what they are sent, and hand the lead over.
To Raft that is a slow follower, so nothing about safety changes. If two are held back, commits stop, and a leader whose log lags already takes no more work.

Only a replica that waits for the store is held back. Counting all unsaved entries would have let entries that cannot commit keep out the one that would commit them.

That was not enough with all three stores slow: the log reached 16 MB in the simulator, where 4 MiB is allowed. The node's sum is made once a
tick, and whenever the stores answered, all the work that had waited poured in before the next. Now a replica also goes by its own bytes as they
are, and a leader that is held back takes no work. It could go on only with a follower that keeps up, and to such a one it hands over.

## Test

The last three tests of `crates/simulator/tests/rebuild_under_load.rs`. The random seeds have low limits, and meet them too.

## Cost

A shard with such a replica is not `caught_up`, and has none to spare, while the disk is too slow for the load.
