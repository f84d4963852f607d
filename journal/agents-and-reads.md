# An agent's inputs, large values, reads and crowds of children

[The table of cliffs](cliffs.md) has the figures. This page has the decisions.

## An agent's loop

**Problem.** An agent gives a model its whole context in every call. Each input was logged twice, in the journal and in the call's intent, and counted against the run's 64 MiB for ever.
With 4 KB more a call, a linked run failed at call 183 or a little later. A worker's failed at call 91, since its decisions hold the inputs and filled the journal's 16 MiB.

| option | verdict |
|---|---|
| Journal only a digest of a large input | Enough for linked code, but a digest of meaning costs far more than a copy, and the first input can no longer be sent again. A worker's run cannot do without it: a new leader sends its chains again with no worker. |
| Keep the common prefix and suffix | A context whose oldest part is dropped shares neither. |
| A compressor's dictionary | LZ4 looks back only 64 KB. Zstandard would put C into the SDK, and a journal would depend on its version. |
| **A delta against the step's last large input** | Kept. At most 32 searches by `memchr`, each extended both ways. The base is kept for each step, so a tool's call between two of the model's does not replace it. |
| The intent as a delta too | Not built. An intent must stand alone: a kill resolves a call with no chain, a split moves it, and a restore reads it. The service would have to keep each run's last input. It would bring the bytes logged from three copies of each input to three of what is new. |

- **An answered input no longer counts against the 64 MiB,** since nothing keeps it. A replay makes every input again, so there is a second limit of 1 GiB in all. A run takes the new rule by a patch once it has sent 16 MiB, so one that an earlier build had stopped still stops at the same place.
- **A home's room counts what a run holds,** and no longer all that it has sent.
- **A worker's replay sends digests** once its inputs pass 16 MiB, which no earlier journal could hold. Whole, they would outgrow a frame, and the run would pause at its worker's first restart. The journal has each delta's SHA-256, so the node hashes nothing then.
  Such an input must be the very same JSON. Python writes some floats differently with `msgspec` than without.

**A wrong guess:** we took the log for most of the memory of 100 agents. On nodes of 2 GiB, whose logs may keep only 128 MB, the peak fell from 2.7 to only 2.4 GB.
Answered intents also kept their entries, through the queue of dedup records. Dropping them when that is cleaned gave 2.11 and 2.04 GB, against 2.26 and 2.40.

## A large value

A text that a client sent and a step saved was logged in the run's start, in the chain's input and in the row. The first large input of a step is now a delta against the run's own, which removes the second.
The other two are both stored: the ending keeps its input to judge a retry, and the row is another shard's. The generated routes now take 1 MiB.
A body with spaces in it is hashed to compare it with what its type wrote, which took 18% of such a run, a byte at a time. Passing over strings with `memchr` gave 62 and 69 ms of CPU, against 68 and 78.

## Reads

**Problem.** A read proved that its leader still led by committing an empty entry: a flush on three disks.

| option | verdict |
|---|---|
| A lease | No message at all, but it rests on clocks, and a paused machine would answer out of date. |
| The Raft library's ReadIndex | Its heartbeats also resend appends and move a follower's pacing, and its results come through a `Ready` that we do not use. |
| **A round of two small messages of our own, judged by the library's quorum** | Kept. A follower answers only if it may vote and follows that leader in that term, as for an acknowledgement. |

A round is never sent again. A read that has waited for a tick asks for an entry, whose commit confirms it too. So a leader that is cut off still finds out as it did.

A read no longer waits for the whole log. It waits for the tags of the actions that it saw, and for the last entry that changed something in another way, such as an eviction, an expiry or a split.
Where chains are logged once it waits for the whole log, since an action may settle before that has it. The first view of a sleeping run still logs its return to memory.

The simulator has a new checker: no read is confirmed if a later leader had begun when it was made. Three deliberate bugs show that its story can fail.

## Crowds of children

The benchmark found that cancelling 9,900 children took over ten seconds again. Each action of a cancelled run looked at all its open chains, for calls to interrupt. It now looks only at those that are no children.

A bystander also waited behind all 9,900 starts in its leader's one queue. More than 256 messages in a row of one run now wait in a queue of their own, which gets one place in eight, and 64 in a turn.
