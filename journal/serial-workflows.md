# Workflows that are serial by a key

**The problem.** Twelve events, started in turn under a limiter of one while the worker was away, ran as 1, 5, 6, 9, 0, 2. A limiter is asked by the code, and so in the order in which workers happen to decide.

## The options

| for | option | verdict |
|---|---|---|
| where the order is kept | Send all of a key's runs to one home | It would need the fewest hops. But every signal, poll and child finds a run by its id alone, and a split moves ids. |
| | A long-lived run for each key, which takes signals | An event would have no id, result or history of its own. |
| | **A limiter's queue, asked before the code begins** | Chosen. It has its rules for rollback, splits, kills, eviction and restores already. |
| the key | A function of the input | It needs a worker, and the order must hold while there is none. |
| | **The name of a field** | Chosen. The node checks it against the schema, once for all SDKs. |
| the order of starts | Acknowledge a start when it is durable | Two requests for a place can be lost, and sent again the other way round. `acknowledge-before-the-place` is that bug. |
| | **Acknowledge it with its place** | Chosen. A client still waits for one flush, and a parent for none. |

The checker is in `generated/serial.rs`. Every step, undo and outside call of a run adds to its key's list. No run may lie inside another, nor overtake one that was acknowledged before it was asked for.

## Speed

`sdks/python/bench/batches.py`: 100 clients each await one run after another, all with one key and one handler step, with an 8 ms flush. A flush for each run would allow 110 a second.
Three nodes, the load and any worker shared two cores of a host with a load of about 100, so a hop between nodes took some 300 µs. The build had no LTO.

| runs a second | linked, one shard | linked, three shards | a Python worker, three shards |
|---|--:|--:|--:|
| The dispatcher passes each turn on | 2,310; 3,568 | 525; 557 | 291 |
| A run that ends tells the next itself | 4,613 | 823 | 402 |

A turn had eight hops, and now has five. The run that tells the next may be killed first, so the dispatcher's next step tells that holder again.
The aim was 2,000, which only one shard has shown. What stands in the way with several shards is that a key's runs have their homes all over them.
