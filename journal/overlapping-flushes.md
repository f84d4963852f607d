# Flushes that really overlap

**Problem.** `--flush-ms` waited before each write, and those waits overlapped, while one thread made the real syncs in turn. With syncs that really took 8 ms, the median at
30,000 checkouts a second was [122 to 156 ms](store-at-the-peak.md). Consecutive flushes also shared a block, so each wrote acknowledged bytes again. And the pacing subtracted the
injected delay from what it measured, so a real 8 ms disk got flushes 1.5 ms apart where the injected one got 0.5.

## What was built

| part | how |
|---|---|
| Whole blocks | A flush is padded to 4 KiB, or to 64 bytes on tmpfs. Recovery looks for the next frame at each power of two, so format 13 is the case of one-byte blocks, and needs no reader of its own. The stamps already told holes from damage. |
| io_uring | One direct write with `RWF_DSYNC`. A delay is a timeout linked before it. |
| Threads | One for each flush in flight, which sleeps out the delay, writes and syncs. Each opens the file for itself, since Linux reports a failed writeback once for each open file. |
| Segments | One thread keeps up to three ready. A recycled segment costs one sync of the folder, where it cost two, and a new one two syncs, with its zeros written at once and not in 16 steps. |
| The delay | In every sync on the threads of an open folder, the store's too. Opening a folder is not delayed, so restarts are quicker than on such a disk. |

The WAL can take at most 4 MiB for each sync of the folder, and half of that while it has nothing to recycle. That is 500 MB/s at 8 ms, and 4 MB/s at `--flush-ms 1000`.

## A disk that really takes 8 ms

[A small FUSE program](overlapping-flushes-disk.c) serves one file whose writes each take 7.9 ms. A loop device with direct I/O lies over it, with ext4 and its journal on top.
So the kernel decides what overlaps, and nothing of ours knows of the delay.

`flush_cost`, 5 KB every 500 µs, before compression was added. One run each, on eight cores of a busy host:

| | way | p50 beyond the delay, µs | p99 | CPU for a flush, µs |
|---|---|--:|--:|--:|
| tmpfs, 8 nodes, 8 ms delay | **ring** | 46 | 127 | 41 |
| | threads | 118 | 343 | 92 |
| the host's virtual disk | **ring** | 247 | 597 | 117 |
| | threads | 241 | 482 | 157 |
| the slow disk, no delay | **ring** | 8,259 | 15,433 | 95 |
| | threads | 8,275 | 15,368 | 141 |

One flush in a hundred takes two writes' time on the slow disk. We guess that it waits for the journal to take the file's new modification time, but did not trace it.

Skylark on three such disks, at 5,000 checkouts a second for 10 s, with the generator and the disks on the same eight cores. The kernel's threads for the loop devices were not pinned,
and the host's other cores were overloaded. Milliseconds to the gateway:

| disks | build | p50 | p99 | refused | p50 of the flush |
|---|---|--:|--:|--:|--:|
| writes overlap | before | 206; 118 | | 7%; 25% | 31; 27 |
| | **after** | 16.5; 15.5; 16.4 | 38; 30; 31 | 0 | 10.3; 9.5; 10.4 |
| one write at a time | before | | | 61%; 61% | 95; 76 |
| | after | 295; 239 | | 22%; 7% | 37; 33 |
| tmpfs, `--flush-ms 8` | after | 12.3; 10.8 | 21; 14 | 0 | 8.9; 8.7 |

*Before* also had the earlier store. A first round of the four, made while power cuts and a sweep of seeds also ran, refused 90%, 97%, 57% and 10%. We take that for starved loop devices, but did not prove it.
**So the delay is still kinder than this disk,** by about 1 ms in the flush and more in the tail. A disk that takes one 8 ms write at a time cannot carry this rate.

On tmpfs the ring copies the bytes on the submitting thread, so a flush has one wake-up. On a device we have a kernel thread begin the write, so that a frozen file system cannot block the main thread.
A benchmark on tmpfs therefore understates a real flush's CPU by about half.

## Compression

Most of a checkout's 10.4 KB is the same JSON, once in the log of each of its shards. Each shard needs its own copy, so no change to the records removes it, but the flush holds them all.
We cut 25 MB of a real WAL into pieces, and compressed them with the C libraries. Each cell has the ratio, and the microseconds for 10.4 KB:

| | 2 KB flushes | 13 KB | 52 KB |
|---|--:|--:|--:|
| **LZ4, each alone** | 2.2, 16 | 2.9, 14 | 3.6, 14 |
| LZ4, as a stream | 3.9, 17 | 3.9, 16 | 3.9, 18 |
| zstd 1, each alone | 2.6, 74 | 4.0, 26 | 5.0, 28 |
| zstd -1, as a stream | 4.9, 36 | 5.4, 24 | 5.4, 23 |

Only zstd would reach 2 KB, for 9 µs more and a longer wait before each write. We took LZ4, and leave flushes of one block alone. At 5,000 a second a checkout then logs 3.9 to 4.0 KB on tmpfs, and 4.4 to 4.7
in 4 KiB blocks, where it was 10.8 to 11.1 before padding. A node with small flushes gains nothing.

## What failed: all of it on the main thread

The first version compressed and submitted every flush on the main thread. 32 cores, tmpfs, `--flush-ms 8`, 30,000 a second for 5 s, in turn:

| default layout | p50 | p99 | CPU ms |
|---|--:|--:|--:|
| before, with its unfair delay | 13.3; 12.0; 11.4 | 19.8; 15.3; 14.3 | 0.607; 0.591; 0.592 |
| threads | 12.1; 12.6; 12.1 | 15.5; 16.4; 15.3 | 0.591; 0.595; 0.583 |
| ring | 12.9; 12.8; 12.2 | 16.7; 16.4; 15.2 | 0.581; 0.577; 0.577 |
| ring and LZ4 | 13.8; 14.4; 14.4 | 38.6; 17.9; 18.1 | 0.563; 0.563; 0.554 |

That thread is the limit in this layout, and about 70 µs more for each flush cost 1.5 ms. So a flush of over 16 KiB now goes to a thread, which compresses it and then takes its place in turn.
The threshold is reasoned from these costs. We have not timed the result against the rows above.

With 400 shards on 12 nodes the medians were 50, 148 and 28 before, 54, 54 and 35 with the ring, and 31, 32 and 29 with threads. All were overloaded, and always ran in that order, so we drew nothing from them.

## Pacing

Sixteen flushes in flight on a disk that takes one at a time would make each wait for 128 ms. So the pacer measures a base latency, and halves its window when a long queue stands. In the unit tests' model, a record waits
under 8.3 ms on average where 8 ms writes overlap, under 14 where they go in turn (the least is 12), and under 10.5 at a limit of 1,000 writes a second.

At first it halved on slow flushes alone. A disk that had only become slower then lost its overlap for many seconds, which two simulations caught. Now one flush goes alone first, to tell the two apart.

**We did not shorten the wait for a flush to start.** At depth 16 it is up to 0.5 ms at the leader and again at the follower. Sealing entries sooner gained less than the noise, against *ring* above:

| a leader seals | p50 | p99 | messages a checkout |
|---|--:|--:|--:|
| as a flush can start (kept) | 12.9; 12.8; 12.2 | 16.7; 16.4; 15.2 | 16 |
| a fifth of the spacing sooner | 12.9; 12.6; 12.5 | 16.9; 15.7; 15.7 | 17 |
| twice for each flush | 12.8; 13.1; 12.8 | 18.0; 16.3; 16.3 | 19 |
| at once | 13.4; 13.6; 12.8 | 17.2; 16.9; 16.2 | 24 |

The second had medians of 38, 31 and 22 on 12 nodes, and is worth another trial once nodes are not overloaded. So is this: the pacer times a flush on the main thread, so that thread's lateness counts as queueing, and widens the spacing.
[The trial's switches](overlapping-flushes.patch) are kept.

## A log that outruns its segments

The story of a disk whose syncs take 500 ms failed on a quiet host, with 918 MB against its peer's 409. It had passed on a crowded one. A new segment took two syncs, so the log got about 5 MB
a second, which was less than it wrote. Flushes then queued for segments, and grew to 76 MB each. Now, once a flush waits for a segment, all that are wanted are made without zeros, and share one sync.

The same run of the stories ended a node of 2 GiB with requests whose bodies never come. By hand such a node reached 1.67 GB while its ingress counted a third of its memory, so a request now
counts as 12 KiB where it was 8. We did not find which change made requests dearer. The ingress's unit tests serve no routes, and still count 8.

The property test of recovery then found that one damaged flush was reported at two starts in a row, if the block size had grown. Recovery kept the rest of the block, with later frames' stamps in it. It now keeps only zeros.

## An idle replica on a slow disk

With syncs of 500 ms, a node's WAL reached 500 MB in 80 s, where its peers' had 73 to 105. We suspected the smaller checkpoints, the merges and the recycler, and all were wrong. Its oldest segment was as old as
the coordinator's last entry. An idle replica rewrote its record only after 4,096 flushes, which on that disk is two minutes. With a limit of 64 MiB as well, the same run left 57 MB.
