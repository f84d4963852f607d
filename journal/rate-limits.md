# Limits on rate and concurrency, and retries without end

## The problem

A limit had to be built from a counter and a retry. A killed run then kept its place for good, each waiter polled and filled its journal, and all that an outage had held up went out at once.

## Where a limit is enforced

| option | verdict |
|---|---|
| At the call, with a share of the limit leased to each shard | It needs new messages and trusts clocks. Every waiting step would sit in its leader's memory, and it does nothing for workflows or keys. |
| A child run for each permit | Three times the records, and no order. |
| **A queue in rows, which the run asks by a step** | Rollback, failover, splits and backups need no new rule, and a waiting run is evicted. One key is one shard's work, which bounds a limit at that shard's speed. |

A handler has no timer and can send nothing, so a *dispatcher* workflow serves a queue while anyone waits in it.

- **A use counts until a period after its release.** With a token bucket, an outage between grant and call lets old and new grants go out together. The price is that slow calls get less than the full rate.
- **Time is the shard's age,** which retention uses too. No wall clock can hurry it.
- **A kill releases nothing.** It must work on a run whose code cannot be replayed, which is the only record of its permits. So the dispatcher asks after the holders, less often the longer they have held.
- **The journal says from where a run heeds each limit,** as it does for a patch. A limit is a setting, and changing one must pause no run.
- **All of it is in the node.** An SDK adds a field to its manifest, and one command.

## A retry without end

Each try costs lines of the journal, which has room for 10,000.

| option | verdict |
|---|---|
| Fold old tries out of the journal | Positions name steps in every dedup record, and a replay counts them. |
| A child that retries and continues | Its steps would not be the parent's, for undos and for what a kill reports. |
| **Try the step again under the same id** | Its refusal is *provisional:* the service keeps it, the home does not journal it, and a marked copy runs the step afresh. Any other copy, or a recall, makes the refusal final before the code can hear of it. |

This begins only at a journal's 1,000th line, since a run with a step under way cannot be evicted. Each try of an idempotent call still has a key of its own.
A closure that makes its own retryable failure, as a poll does, is not covered: its steps have succeeded, and a replay needs them.
