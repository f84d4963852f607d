# A run's start, chain and end, and its values

**Problem.** At `499d1cdc` a checkout spent 34 µs on its workflow and 27 on values, [of 382](hot-path.md). The budgets were 16 and 8. JSON was written 40 times and read 40 times,
half of them as checks. A run cleared, read and dropped 3.5 KB of state, most of it for features that it never used.

**Both budgets were missed.** Each stage now takes a little over half of what it did, which on the scale of that page is about 19 µs and 15.

| µs a checkout, by call stack | `499d1cdc`, three runs | first reader only, two | all changes, two |
|---|---|---|---|
| values | 44.3; 47.6; 46.0 | 36.6; 41.3 | 22.9; 25.0 |
| workflow | 38.3; 45.3; 43.8 | 44.0; 44.0 | 21.7; 22.8 |
| the whole checkout | 416; 466; 442 | 436; 456 | 265; 294 |

| counts a checkout, from `tools/counts/run` | first reader only | all changes |
|---|--:|--:|
| values: instructions; bytes copied | 119,500; 20,700 | 96,600; 23,600 |
| workflow: instructions; allocations; bytes copied | 66,400; 28.7; 34,900 | 45,300; 23.0; 21,700 |

The runs were saturated, with three nodes on four cores and 39 shards, on a host whose other cores were overloaded by builds. So the first column is dearer than the 27 and 34 above, and only ratios count.
It alone had link-time optimisation. **The last column also has [the new entries](rows.md),** which made logging a run's two actions cheaper: that was 3.7 µs of the workflow's cost.
The changes to runs were timed only together. The count of allocations under values rose from 2.1 to 19.5. Ten are the boxed copies below, and the rest were probably charged to steps before, which fell from 71 to 21.

## Values

A throwaway program encoded and decoded 21 values shaped like one checkout's, in a loop with warm caches. Times are the best of 100 batches, in three runs.

| each change on top of the one before | instructions | µs |
|---|--:|--:|
| `499d1cdc` | 172,000 | 16.4 to 16.6 |
| a deserializer for compact JSON; escapes found eight bytes at a time; errors and buffers out of generic code | 130,000 | 14.5, in one run |
| no separate pass for UTF-8; a field's name in one store | 110,000 | 10.7 to 11.1 |
| for comparison, `serde_json` alone, with no check | 100,000 | 9.2 to 9.4 |

- **[The quick reader](../sdks/rust/src/value/quick_reader.rs) never judges a text.** It calls the visitors as `serde_json` would, or gives up, and then the library reads the whole text and words any error.
  It gives up on white space, raw values, ignored objects, keys that are not strings, and any error that a type swallows. Its tests compare it with the library after every one-character edit.
  One `unsafe` line makes a `str` of bytes that the scan has just found to be ASCII.
- **[The check's copy is the next step's input.](../sdks/rust/src/value/last_output.rs)** Writing an output reads it back anyway. A reader of the same text and type on that thread takes the copy, and is spared a reading and a writing.
  The program above does not exercise this, and it was not timed alone. It serves only a hop that stays on its thread.
- A row is written from the thread's buffer straight into its action.

**A wrong guess:** the first reader was expected to cut a reading to a third. It saved a quarter of the instructions, and far less time in a cluster, where each type's code runs from a cold cache.

**What stands in the way of 8 µs** is the number of passes, and not the parser. Plain `serde_json` with no check is over that budget already.

| option | why not |
|---|---|
| Check a type's first values, and then sample | A NaN or a skipped field depends on the value. |
| Prove a type by watching what its `Serialize` and `Deserialize` do | Serde shows no trace of a skipped field, and a hand-written impl may do anything for the next value. |
| Skip the check for losses when the reader met only typed fields | It misses a string that a type reads and then throws away. |
| Carry "this build's very type wrote it" with a chain | Sound, but it spares only five more writings, about 1 µs (*estimated*), and needs an identity for a build. |
| A derive of our own, which proves a type when it is compiled and refuses serde's attributes | The only real proof. It would drop all 40 checks, and could use a binary form between linked steps. It needs a macro crate, and applications must ask for it. [Built later](runs-path-2.md#values). |

So no type is proved once. Every value is still checked when it is written, and when it is read from anywhere but that copy.

## Runs

The rules of `workflows/` and of the SDK's engine were kept, and their data was reshaped. They were **not** written anew: the order of polls decides the positions in stored journals,
and a second path for simple runs would have had each rule twice.

| change | what it removes |
|---|---|
| [`Rare<T>`](../crates/types/src/rare.rs) around the inbox, the books of undos and losers, the ledger's remarks, and a run's parents and rollbacks | clearing and dropping some forty collections. A test holds a plain run to none of the engine's. |
| a run whose results were all heard has no leftovers | 1.2 µs of building empty lists |
| one waker inline; a chain's draft in one box; the code's future pinned once; compensation boxed | a B-tree node, and 13 moves of the chain |
| [live runs](../crates/protocol/src/shard/workflows/live.rs) in a queue that remembers its last answer | some fifty searches of a B-tree |
| [kinds of steps](../crates/types/src/catalog/kinds.rs) in a table that the id itself indexes | most of the 73 hashes of a handler's id |
| [actions](../crates/protocol/src/shard/workflows/actions.rs) and intents written as parts | a `Record`, its tag's copy, and buffers for history and the ending |
| labels and keys compared as bytes | decoding and UTF-8 checks, also on followers |
| a restore's doubt and terms in `Kin`; a run's order and a status boxed | bytes from every chain and message |

`Rare` allocates at the first mutable use. So new code on the hot path must use `if_used_mut`, or it pays that for every run.

What is left is flat: building the chain 1.4 µs, sending it 1.5, logging 3, beginning the code 1.4, finishing 1.2, and allocation throughout.
An effect's call, its tickets and its room were left as they were. A child's message still walks all of its parent's open chains.

## The engine's own crate

It was not moved. `Execution` is only a handle: what lies behind it is `Exchange`, which is also what `Flow` is. 28 files add methods to the two, and linked code polls them directly. So a move is no matter of renaming.

1. Make `tidewater-engine` of `Exchange` and its books (`debts`, `ledger`, `inbox`, `permits`, `limits`, `patch`, `standing`, `leftovers`), with `Execution`, `proxy/` and `built_in/`. It needs `Failure`, `door`, `visit` and `value`, which go to a crate below both.
2. Give it one untyped handle with what `proxy/` uses today: run a chain, a child or a wait on bytes, name an undo, and compensate. `proxy/` is the proof that such a handle is enough.
3. Keep the typed `Flow`, `Chain`, `State` and the combinators in the SDK, as wrappers that hold either that handle or a worker's commands. That replaces the 26 tests of `is_in_worker()`.
4. The built-in workflows are written with the typed API, so they need the untyped one, or a crate above the SDK.
5. Then the protocol depends on the engine alone. Replay the saved folders of every release after each step.

## Found on the way

**A deposed leader could report a run as paused.** One seed of the random workflows showed it, and the code is that of `499d1cdc`. A home's old leader sends a step from an entry that is then lost. Its successor gives
that position to another handler, whose record settles. A shard that has not heard of the cut gets the orphan, finds the other handler's record, and at once tells the old leader that its build lacks the step.
The run itself goes on rightly. That refusal now waits at the barrier until the chain's tag is durable, as a handler's does. [`deposed_homes.rs`](../crates/simulator/tests/features/deposed_homes.rs) scripts it.
