# The log and the flush

A busy node flushes 2,000 times a second, and dozens of nodes may share one host and one disk. The flush lies on the
path to every charge, so we count how late it ends beyond its delay, and the CPU that it takes.

Figures are from `crates/storage/examples/flush_cost.rs`: 5 KB every 500 µs for 8 s, with the CPU of the submitting
loop included. The 32-core VM was busy with other work (load average 10 to 67), so trust medians and CPU, not tails.

## Who writes

A writer thread sleeps until the first flush is due, and a submission wakes nobody while it does. That still leaves two
wake-ups for each flush: the writer's timer, then the event loop. On tmpfs a sync waits for nothing, so the event loop
can write small flushes itself, on its own timer. 30 nodes on tmpfs, 8 ms delay, two runs each:

| | p50 late | p99 late | CPU for a flush |
|---|---|---|---|
| **writer thread** | 60, 68 µs | 641, 626 µs | 43, 49 µs |
| inline | 73, 82 µs | 210, 1,231 µs | 25, 25 µs |

Inline nearly halves the CPU. The measuring loop has the default 50 µs of timer slack, which counts against it here.
Flushes over 256 KiB, and all flushes on a real disk, went to the thread.

**We kept inline for a while, and then removed it** (3d6e2a7 still has it). The independent check's `stuck-disk` holds
one node's `fdatasync`. The thread inside it was the main one, which also serves the sockets, so that machine's ingress
answered nothing for 30 s, not even a 503. It was also a path that only a test host takes. With one node a machine
there are few logs, and it saved little. Skylark on 12 machines at 30,000 a second, on a host shared with other work:

| | p50 | p99 | CPU for a checkout |
|---|---|---|---|
| **writer thread** | 13.25 ms | 16.4 ms | 0.615 ms |
| inline | 13.0 ms | 16.0 to 16.9 ms | 0.59 ms |

## Overlap or combine

We expected overlapping syncs to help whenever syncs are slow. On ext4 over a virtual disk, p50 / p99 late:

| writer threads | 1 node, no delay | 8 nodes, 8 ms | 30 nodes, 8 ms |
|---|---|---|---|
| 1 | 0.20 / 0.36 ms | 0.32 / 0.98 ms | 1.6 / 44 ms |
| 2 | 0.20 / 0.34 ms | 0.33 / 1.4 ms | 2.7 / 34 ms |
| 4 | 0.22 / 1.8 ms | 0.32 / 1.0 ms | 5.0 / 29 ms |

When syncs are slow because the disk is saturated, more of them only lengthen its queue. So there is one writer, and
flushes that are due share its next sync. For a while up to four overlapped when there was no delay, for the sake of a
disk that is slow and idle. We never had one to measure, and consecutive flushes share a block, so their writes cannot
overlap anyway. That code went when the writes became direct. [real-disks.md](real-disks.md) goes on from here.

## Segments

Syncing a file that grew also commits the file system's journal. So on a real disk the 4 MiB segments are filled with
zeros ahead of need, and up to 16 trimmed ones are renamed for reuse. On tmpfs nothing is filled: a quiet node with three
shards used 32 KB. This follows common practice; we did not measure plain appending.

## What keeps stale bytes out

| execution | what stops it |
|---|---|
| flush 2 lands, flush 1 does not | 2's checksum is seeded with 1's |
| then the very same bytes refill the hole | each life starts a new segment, whose chain starts from a random number |
| a reused file still holds valid frames | a segment's first checksum is seeded with its name |
| a later segment outlives a torn one | it names the checksum that it follows |
| the second segment lands, the first is never created | segments are created in order, and the empty one ends the log |
| a killed process left readable, unsynced bytes | recovery syncs what it keeps |
| a failed sync left pages that look clean | recovery drops cached pages before it reads (reasoned, not tested) |

Storage cannot tell a log whose oldest segment went missing from one that was trimmed, nor a copied store that is older
than the log's trim. The protocol has to check that a shard's records follow on from its head.
