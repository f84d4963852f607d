# A split in one pass

**Problem.** At 4.9 million checkouts and 1,000 a second, a split began again seven times in 14 minutes, and never ended.
The copy ran on the shard's thread: it opened every sorted run for each 64 KiB, and made two allocations for each row, also for the half that stays.
The keys that changed meanwhile piled up until the pass had ended, and were then looked up in the store one at a time. The leader was judged slow and replaced, and only it had known those keys.

## Options

Only the last was built. The others were weighed on paper.

| option | verdict |
|---|---|
| Each replica of the parent makes the child from its own files, by links, at the release's entry | No copy at all, until the child moves. But the child's founders would be the parent's members at that entry, which no layout knows. A replica that passes the entry by a snapshot has no child, and three such must not found an empty one. Those are new rules of founding and recovery, and need the model first |
| Each replica of the child pulls the parent's files, and only the changes go through its log | The bases may even differ, since the changes overwrite every key in which they can. But the log then means nothing to a replica without a base. It must refuse entries, and one with an emptied disk must never replay from the start. That too changes recovery |
| Compare digests after a change of leader | Reads all that was copied again |
| **One filtered pass through the files, on a thread of the store's, with a bookmark in the child's log and the changed keys in the parent's head** | Chosen. Raft and recovery see an ordinary log. The price: the rows go through the child's WAL, so the time is still in step with the data |

A slot is a row's last byte and no range of keys, so links would not have saved the pass either: both sides would have had to merge all their files to drop the other's rows.

## What makes the bookmark true

- **A batch leaves only once the parent has committed what it reflects.** A leader's rows run ahead of its log. The bookmark names that entry, so an override that takes it back makes the split start over.
- **Every replica notes the changed keys, and the head has them.** So they outlast restarts and snapshots. They are sent in rounds during the pass, which keeps them to a few flushes' worth.
- **A new leader fences first.** The child logs the new attempt, and only then says where it stands. Otherwise a late batch of the old leader could move the bookmark after it had been read.
- **The store's reader begins again after each checkpoint.** Its blocks are checked against the unsaved rows, and a checkpoint takes those away.

## What failed

- Rounds were first named by their entry's index. Two can begin in one entry, and the child would have claimed the second before it had it. They are counted now.
- `a_split_slows_the_writers_that_outrun_its_largest_batches` stopped ending, and the first two guesses did not mend it. Waiting for the parent's commit had halved the speed, so two batches are now under way.
  The second can overtake the first, so the child keeps one that is early. But the cause was that the pass met each new row again after a checkpoint, and shared its pace with the rounds. It now has to outrun the writers by itself.

## Figures

[`tools/limits/data`](../tools/limits/README.md), at 1,000 checkouts a second. The three nodes and the generator shared three cores of a host whose load average was 100 to 200. Both builds lack LTO, and each figure is one run.
The p99 is of whole checkouts, in the worst five seconds, with that of the five before the split in brackets.

| | checkouts | before | after |
|---|--:|---|---|
| the home is split | 100,000 | 2.9 s; p99 56 ms (37) | 1.3 s; p99 33 ms (13) |
| | 1,000,000 | 17.6 s; p99 97 ms (30) | 8.8 s; p99 58 ms (17) |
| and its leader is killed | 100,000 | 4.8 s; started over twice | 3.4 s; went on twice |
| | 1,000,000 | 22.1 s; started over twice | 8.3 s; went on twice |
| all ten shards at once | 1,000,000 | 33.8 s; p99 229 ms (18) | 29.9 s; p99 335 ms (22) |

No leader changed without a kill, in either build. The second start or resumption is when the killed node gets its shard back. The 4.9 million at which the old split never ended were not tried.

**The aim of a p99 under 50 ms is missed at a million, and by far when ten shards split at once.** A split takes what CPU it can get, and here the child's three replicas must log, apply, sort and merge every row on the same three cores.
That is the likely cause, and was not profiled. A pace that follows the node's spare time would be the next step, or the first option above.

One shared shard still cannot be split alone. The owner of a key follows from the number of shards, so they split in order, and changing that needs a depth for each shard in the layout.
