# Entries that their leader compresses

**Problem.** A checkout logged 9.2 KB in three copies, against a goal of 6. [Half of that is steps' outcomes](rows-indexes.md#what-an-entry-holds), which must stay whole.

**A leader now compresses an entry of eight or more small actions with LZ4, unless its thread is short of CPU. In the simulator at four shards that leaves 4.2 KB.** A saturated thread still logs 9.2, by choice, and so do many light nodes, whose entries have two or three actions.

| option | verdict |
|---|---|
| Outcomes as differences from their inputs | [It would leave 7 KB,](cost-by-stage.md#not-built) and an override could make one unreadable. |
| Each WAL compresses its flushes | [Tried before.](turns.md) It does the work three times, on each commit's path, and spares neither the links nor the logs in memory. It stays for slow disks. |
| A dictionary for each handler | Not built. It would help small entries too, but an entry could no longer be read by itself. |
| **The leader compresses each entry, once** | Kept. Followers log and acknowledge the compressed bytes, and expand them on the thread that applies, which nobody waits for. |

## Figures

The simulator's counts are exact. Its nodes are never short of CPU.

| bytes a checkout, at 10,000 a second | logged before | now | sent before | now |
|---|--:|--:|--:|--:|
| 4 shards | 9,174 | **4,202** | 7,846 | 4,542 |
| 40 shards | 9,769 | 9,531 | 8,914 | 8,769 |
| 40 shards, logged once | 16,722 | 10,362 | 21,862 | 17,622 |

The earlier figures are the old ceilings, less their slack.

In *pairs*, two clusters of three nodes ran on the same four cores at once, with 600 checkouts in flight each, for 4 to 8 s. The host was busy, and the build had no link-time optimisation. One side always compressed. Every answer was right.

| plain; compressed | first pair | second | third |
|---|---|---|---|
| µs a checkout | 248; 249 | 244; 250 | 246; 258 |
| on the shards' threads | 153; 149 | 149; 150 | 149; 154 |
| on the followers' threads | 16.4; 22.9 | 15.9; 22.9 | 16.3; 23.9 |
| KB written to the WALs; KB sent | | | 9.9 and 8.7; 3.2 and 4.2 |

We had expected the saved copies and checksums to pay for all of it. They pay for the compression, and not for expanding twice, at 3.5 µs each. So a checkout is about 2.5% dearer.

## The rules

- **Not while the leader's thread is busy,** which is when it has lately had under a tenth of its time to spare. If the disk or the network is the limit, the threads have time, and compress. If the CPU is, fewer bytes would gain nothing.
  A busy main thread of a large node is no reason, since fewer bytes relieve it. How many threads are busy at 30,000 a second was not measured.
- **Only many small actions.** The gain comes from field names and keys that repeat from action to action. A large value would hold up its commit, and the WAL already compresses large flushes.
- **An entry that shrinks by less than a quarter stays plain,** and so do the next 32.
- **Every bound on a log counts an entry's plain size.** So batches, backlogs and checkpoints bound the same work as before, and the logs take less memory than they are allowed.

## What failed

Leaving entries plain only if the node was busy and they had also been open for a millisecond still compressed half the bytes at saturation. That logged 5.8 to 6.4 KB, and took 7, 4 and -1% more CPU in three pairs.

Expanding into a vector of its own took the simulator's allocations over their ceiling, from 70.7 to 72.7. Packing expanded entries into blocks won back 0.6. The ceiling stayed, and a buffer that is kept for endings made the room.
