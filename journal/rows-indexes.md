# Rows: the indexes, settling and endings

This follows [the first rebuild](rows.md), after which steps, leaders' settling and followers cost 39, 15 and 24 µs a checkout, against budgets of 22, 5 and 15.
**Together they fell by about a fifth, which would be 63 µs on that host, and miss the 42.** Followers gained most. The log is 1% smaller, and far from 6 KB.

## The problem

On four cores a node's caches are nearly always cold. Each touch of a table that is larger than a few kilobytes costs about 100 ns, and ten of them a checkout are a microsecond. A step made four such touches in its indexes, and a follower one or two for each dedup record.

## What was built

| | now |
|---|---|
| undecided rows and steps | One queue in the order of the log, with hash chains (`hash_chains.rs`). Settling moves its front. It is cleaned only when it fills. |
| a read | It skips that index if its table has no undecided write. |
| a blind write | It asks for its slot, and looks there only after the handler has returned. |
| dedup records | One queue in the order of settling, with no groups and no counts. Only a leader links them to a table. Consecutive runs have neighbouring slots. |
| counters and pools | A key's list of writers is handed on to the next key. |
| a verdict | A stretch of the tail is settled in one walk, with no clone of an entry. A sweep that has stepped over nothing looks for no missing dependency. |
| an action's header | The slot and the run come first, and settling steps over the rest. An incarnation has five fixed bytes, or none if it is the run's. |
| an ending | The leader logs its time and its labels' hashes. The history is copied from the journal by its bytes. A debug build checks the two against each other. |
| low watermarks | In a hash table, and logged once for 16 actions or each 200 ms. |
| fates | The current incarnations lie in one small array, and a tag is pruned in one pass. |
| the barrier | Waiters are grouped by point, and stay in their boxes until their turn. |
| a step's footprint | It is filled where it lies. A successful outcome is written with no serialiser. |

## Figures

Two clusters of three nodes ran on the same four cores at once, with 600 checkouts in flight each, for 12 s. Neither has link-time optimisation. The new build has all of the table but the barrier, and no other stage's changes.

| µs a checkout, in three pairs | `b50c0255` | new |
|---|---|---|
| the followers' thread | 26.2; 19.1; 18.8 | 18.6; 12.9; 13.0 |
| the shards' thread, which does much else | 160.4; 120.7; 119.3 | 149.8; 115.4; 113.6 |

That is 18, 11.5 and 11.5 µs less, on a host whose speed changed by a third between the first pair and the second.

Shares of the nodes' samples, by call stack. Each column is **one run,** scaled so that values and workflows, which had not changed, have the same share. The changes within a column were not timed apart.

| % | `b50c0255` | hash chains, header, endings, verdicts, fates | and cache-aware indexes |
|---|--:|--:|--:|
| followers, without the stored rows | 5.1 | 4.1 | **3.0** |
| leaders settle, likewise | 3.0 | 2.8 | **2.1** |
| steps, without stored rows, handlers and effects | 9.4 | 8.2 | **8.0** |
| the stored rows, in all three | 7.4 | 6.7 | 6.3 |

The last column also has [the bound by bytes](speculation-bound.md) switched on. With the barrier and the other stages' changes too, one run took 202 µs in all: 30 in steps, 9 in settling and 13 on followers.
It had no partner, so the host's speed is unknown. The barrier's share of it was 0.7%, against 1.0% before.

## Wrong guesses

- **That hash chains would be cheap because they need no cleaning.** At first they saved little. Their tables had tens of kilobytes for each shard, so every slot was a miss, and followers spent 0.8% on a table that they never searched.
  The gain came from touching fewer lines: no table on followers, neighbouring slots, and no search for tables that are only read.
- **That an incarnation fits four bytes.** It has up to 35 bits, so the first try made the log 1% larger.
- **That the wrappers round a handler hide one large cost.** What is left of a step is some seventy functions, of which the largest has 0.5%.

## What an entry holds

Bytes for one checkout and one copy at `b50c0255`, from the simulator's trials at 4 and 40 shards together:

| outcomes and the intent's input | rows' keys | rows' values | headers and tags | end | the chain's line | start | history, verdicts and the rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,475 | 538 | 262 | 380 | 228 | 219 | 178 | 130 |

The new header, less the endings' facts, took three copies from 10,068 bytes to 10,006 at 4 shards, and from 10,765 to 10,600 at 40. The chain's line and the end repeated the run's input, which [the runs' path](runs-path-2.md) deals with.

**6 KB cannot be had while outcomes are logged whole.** As differences from their steps' inputs they would take about 500 bytes (estimated). But a recall, a restore and a step whose upstream work an override has lost all read an outcome
without that input. A dictionary of field names for each handler would halve them, but an action could then not be read apart from its shard. Neither was built.

## Behind a slow network

`simulated_costs.rs` now runs its trial of 4 shards again with a round trip of 50 ms.

| for a checkout | usual network | 50 ms |
|---|--:|--:|
| messages | 9.94 | 10.81 |
| Raft entries | 2.27 | 2.71 |
| bytes logged | 10,006 | 9,990 |
| allocations | 79.3 | 84.4 |

`b50c0255` grew by as much, so nothing was changed for it. The likely cause is that a trial of one second drains for half a second more, in entries that are nearly empty. That was not shown.

## What stands in the way

1. **The stored rows,** which are 40% of settling and following. Most of that is counters, which each follower must find in order to add to them.
2. **A step is still written to a buffer and then to the entry,** and a row that is read is copied once. Both are small beside the handler's own values.
3. **Settling is not a bare cursor.** A leader's rows reach its store only then, from bytes that have left the cache. The floor writes them during the step, and keeps versions in its store.
4. **Followers that only log** would save all of their 13 µs, and would need a leader's files at each checkpoint.
