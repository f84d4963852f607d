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
At 10,000 a try was aborted, and the cause was not looked for. Each item of a call costs an action, an acknowledgement and a page. To gather the items of many runs in one message is the first thing to try.

Each of the six deliberate bugs is caught by a scripted story, and by the sweep of generated workflows.
