# Thirty busy nodes on one disk

**Problem.** At 30,000 checkouts a second, the p99 to the gateway was 11 ms on tmpfs and 26 to 39 ms on the host's disk.

The host is a 32-core virtual machine. Its disk is virtio with one queue, under ext4 with no journal. Figures are from
`skylark bench main --scratch DIR`, in single runs of 6 to 12 s unless they say otherwise. Builds had written to the same
disk shortly before most of them. The switches for the experiments were throwaway.

## What a sync costs here

A block trace showed a device that serves one request at a time, in about 28 µs, and was busy 96% of the time: 26,000 log
writes a second, 5,000 writes of inodes, and 2,800 cache flushes. So the kernel already merges the flushes, and it is the
writes that count. A C loop, with 30 threads that each write 4 KB and sync every millisecond:

| | syncs a second | p50 | p99 | CPU for each |
|---|--:|--:|--:|--:|
| through the page cache | 24,400 | 1.14 ms | 2.0 ms | 90 µs |
| **direct** | 29,700 | 0.47 | 1.0 | 60 |
| direct, all on the same tick of the clock | 23,600 | 0.81 | 3.0 | 116 |

Yet no request in the trace took over 2 ms, and the time lost was in hops as well as in flushes. The larger cause was
elsewhere. **All the disk's interrupts go to one core, and take 63% of it,** mostly in waking the threads that waited.
The scheduler does not count that time, so it kept putting leaders there, where they ran at a third of their speed.

## What we kept

| change | why |
|---|---|
| The log is written directly, in whole blocks, and then synced (`appender.rs`). | The table above. Where a file system refuses direct writes, the same code goes through the cache. |
| Flushes start 2.5 times the measured sync apart, up to 1.5 ms (`flush_queue.rs`). | A shared disk's queue shows as slow syncs. A quarter fewer requests, and nothing changes on tmpfs or a quick disk. |
| Tables and zeroed segments go to the disk 256 KiB at a time. | Writes of 2 to 3 MB held every log for 1 to 2 ms. Now they take 80 µs each. |
| `up` occupies a core while it is swamped by the disk (`disk_core.rs`). | The next table. |

| with direct writes and wider spacing, who keeps off that core | p99 |
|---|--:|
| nobody | 29.5, 36.4 |
| the nodes, by affinity, and the gateway | 58.1 |
| the same, with every log's writer pinned to it | 19.7, 17.0 |
| everything, the load generator too, by `taskset` | 15.4, 14.9 |
| **nobody is told to, but a thread that only yields sits there** | 17.3, 15.3 |

Affinity was the obvious cure, and alone it made things worse: that core became the idlest, and drew the load generator.
We cannot set the affinity of other people's programs, but we can make the core look busy to all of them. It costs the
third of a core that was left, only on hosts with 16 or more, and only while one core takes 10,000 disk interrupts a
second. It cannot tell whose they are. A disk with a queue for each core never sets it off.

## Result

Old and new alternately, p50 / p99 in milliseconds:

| | before | after |
|---|---|---|
| disk, 8 ms delay, 12 s | 11.9 / 39.2, 12.6 / 30.0 | 11.2 / 13.9, 11.4 / 14.8, 11.5 / 14.6, 11.2 / **132** |
| disk, no delay, 6 s | 7.0 / 14.0 | 3.0 / 5.7 |
| tmpfs, 8 ms delay, 8 s | 9.8 / 10.8, 9.9 / 10.9 | 9.9 / 10.8, 9.8 / 10.6 |

**Not solved: this disk stops.** Under this load it answers nobody for 60 to 250 ms, often several times in a row, two or
three times a minute. The trace caught one 20 KB write inside the device for 209 ms, and a separate process that wrote one block
was stopped as well. We take it for the physical host writing back its own cache, but cannot see that. It made the 132
above. In a run of 45 s, most tenths of a second had a p99 of 12 to 14 ms, but 1.3 s of stalls made the whole run's
**278 ms**. All three replicas are on that disk, so nothing can be durable meanwhile.

The cluster writes 150 MB of log and 30 MB of tables a second, and 300 MB once they are rounded to blocks. LZ4 halves
samples of the log. That might shorten the stalls, and is the next thing to try.

## Wrong guesses

- We expected journal commits to be the cost. This file system has no journal. It does write the inode whenever the
  file's time has changed, even for `fdatasync`, and we found no way to stop that.
- We expected syncs on the same tick to share more cache flushes. They do, and they also queue behind each other's writes.
- We expected direct writes and stepped tables to be enough. By themselves they left the p99 at 36.6 ms.
- We did not try flushing the reserve follower less often. By our count it makes only an eighth of the syncs.
