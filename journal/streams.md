# Streams

**The problem.** To show a model's words as they came, an application published a view again and again, and its client polled. A call under way could show nothing.

## What peers do

DBOS checkpoints each write to a stream, from a workflow or a step, and closes the stream when the workflow ends. Restate has a library: a virtual object that takes published messages, and a client that serves them as Server-Sent Events.
Temporal was not read for this.

## The options

| for | option | verdict |
|---|---|---|
| keeping items | Lines of the journal | One answer of a model would use up a run's 10,000 lines, and every replay would read them. |
| | **Rows at the run's home, among its past signals** | Chosen. They already follow splits, expire and roll back. A replay emits nothing, since the action that first ran the code holds the item. |
| a call's items | Stored at the call's shard | A reader would have to merge several shards, and learn which. |
| | **Sent to the home, in a sliding window** | Chosen. The call's answer is held until they are saved, so a result never lacks its items. |
| a try that fails | Hide its items until it succeeds | That is no stream. |
| | **An `abort` event** | Chosen. It is durable, so every reader sees the same sequence. |
| readers | Subscriptions that the home pushes to | They need flow control, and a hand-over at each election and split. |
| | **The ingress asks for a page, which waits at the home** | Chosen. A page is an ordinary read behind the barrier, routed and retried as any other. It costs two messages for each page. |
| a browser's right to read | A stored token | A cluster keeps 256. |
| | **A keyed hash of the run, an expiry and the issuer** | Chosen. Nothing is stored, and revoking the issuer voids it. |
| ids | 1, 2, 3 | A stream whose rows have all expired would begin again, and a reader would skip new items. |
| | **Counted up from the shard's age** | Chosen. |

## Figures

The goal is 10,000 streams of 50 items a second, each within a flush and 5 ms. That is not shown. [The figures](../docs/coding/streams.md#speed) were taken at a load of 130 to 220 on 32 cores, and that of 200 streams with the profile `ci`.
Each item of a call costs an action, an acknowledgement and a page. To gather the items of many runs in one message is the first thing to try.

## Why 10,000 streams failed

We suspected descriptors, limits on connections and the driver's threads. There were three other causes.

| cause | how it showed | change |
|---|---|---|
| An effect has room for 1,024 calls on a shard until answers earn it more, and a call that streams answers last. The others began seconds late, and then emitted all that was due at once. | 10,000 streams of only 3 items a second had a p99 of 4.8 s. | Each call that has emitted earns room for one more. In a pair on five busy cores, the p99 was 0.57 s. |
| The benchmark left `--shards` at one, so one thread had every run. An item costs that thread about 15 µs, and the whole cluster about 38. | One thread had three quarters of the shard threads' time. On a quiet host of 32 cores, 5,000 streams had a p50 of 274 ms. | The benchmark asks for an instance for each 20,000 items a second. |
| A home that fell behind still got a message for each item, and a copy of all that was unsaved every quarter of a second. | A backlog that only grew. | While an acknowledgement is late, items wait and go together. Resends back off. |

The 5,000 streams above had the batches: one thread carried 250,000 items a second, nearly four times what it can take one by one, and all were read in order. Neither that change nor the backing off was timed alone.
With all three changes, 10,000 streams of 50 items a second were all read, with a p50 of 21.2 ms and a p99 of 63.7. That is one run on a quiet host, with no link-time optimisation, and it misses the goal of 13 ms.
At 38 µs an item they take about 20 of the 32 cores. Readers that subscribe, and do not ask for each page, would save the most.
A fixed number of messages in flight was not built, since it would delay a quick stream's items by up to a flush on a well home.

**Nothing admits items, so a large overload is not clean.** With 500,000 a second on one instance, or on five busy cores, a try was aborted. In the second case the logs showed starved nodes, and leaders that changed.

Each of the six deliberate bugs is caught by a scripted story, and by the sweep of generated workflows.
