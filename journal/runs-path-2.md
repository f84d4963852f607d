# Proved values, chains on the wire, and a run's bytes

**Problem.** After [the first pass](runs-path.md), a profile of `b50c0255` gave values over 10% of a saturated checkout, the workflow 9%, the encoding of chains 2%, and the home's side of a call 1%.
The budgets are 8 µs for values and 16 for the workflow. A checkout logged its order three times in each copy.

**Values took most of the gain. The workflow did not get measurably cheaper, and the home's side of a call was not rebuilt.**

Three nodes were saturated on four cores of a host that compilers kept busy, with no link-time optimisation. A *pair* is two clusters on those cores at once, which is dearer than one alone, so only its ratio counts.
Every answer was right; the books were not read. "All" also has the changes that other stages had made by then, so only the first column is this page's alone.

| µs a checkout, in pairs | `b50c0255`, and the derive alone | `b50c0255`, and all |
|---|---|---|
| the usual load | 356, and 338; 323, and 303 | |
| awaited steps | 454, and 390 | 494, and 379 |
| every card declined | 517, and 479 | 545, and 445 |
| sell-outs | 369, and 349 | 390, and 315 |

| per cent of one profile each, of a whole that shrinks | `b50c0255` | the derive alone | all |
|---|--:|--:|--:|
| values | 10.5 | 4.8 | 5.1 |
| the workflow, without admission and the executor | 9.2 | 10.2 | 10.3 |
| encoding and decoding chains | 2.0 | 1.9 | 1.3 |
| the home's side of a call, with the check of its input | 1.3 | 1.5 | 1.4 |

The last profile was of a run that took 200 µs. So values now take about 10 µs and the workflow about 20, and both budgets are missed. Nothing was timed on more than three nodes.

## Values

| option | verdict |
|---|---|
| Prove a type at run time, from the addresses and sizes of the fields that its `Serialize` shows | Not built. A skipped field can hide in padding or in any enum, so it proves few types, and those by the compiler's layout. |
| Read a derived struct through `visit_seq`, whose code is a straight line | Not built. It needs no change to an application, but keeps both checks, and a skipped field would cost a second reading. |
| Mark a type by its serde name, and keep serde's passes | It drops the checks, but a wrapper could borrow the mark. |
| **[A derive](../crates/derive/src/lib.rs) that refuses serde's lossy attributes, and writes the type's own writer and reader** | Kept. |

- **It is the application's choice.** A type with serde's derives costs what it did. Skylark's types now derive `PlainValue`, and one tuple got a name for that. Its JSON is unchanged.
- **The direct code never judges.** The reader takes only the very bytes that the writer would give. For anything else either gives up, and the usual path does the whole value and words the error.
  [The tests](../sdks/rust/src/value/plain_value/tests.rs) compare each type with a twin that has serde's derives, after every one-character edit.
- The derive implements serde's two traits as well, so that no hand-written pair can disagree with it. A field of another type is checked alone, for each value.
- Generic code cannot ask whether a type has a trait. So the derived `Serialize` enters the type in [a table](../sdks/rust/src/value/plain_value/registry.rs) when its first value takes the usual path.
  Calling the type's code to ask it would have shown in applications that count or fail there. The lookups take 0.25% of a checkout.
- A plain output is not handed to the next step in memory. We estimate that this would spare three readings in twenty, and it would cost a box for every output.

What is left is reading, 2.2%, writing, 1.4%, and allocating the outputs. Each value is still written as JSON, since its dedup record is logged.

## Chains

[The header](../crates/protocol/src/message/chain_encoding/mod.rs) is written by hand, with prefix varints and eight bytes a hop. The watermark and repeated incarnations go as differences.

**A wrong guess:** we took serde's passes for the cost, and expected a third of it to remain. Over half did. Most of a decoding is three allocations that miss the cache, since a read brings more chains than the thread's cache of blocks holds.

| not built | why |
|---|---|
| Keeping the remaining hops encoded | At eight fixed bytes, a hop is already one load and one store. |
| Steps by their index in the catalog | Two builds of an application share a cluster during a rolling restart, and their indexes differ. It would save three bytes a hop. |
| Keys and input as slices of the bytes that were read | A chain waits for a flush at an effect, and would keep the whole read in memory. |
| Keys inside the chain's own allocation | It should save about 0.3% on three nodes. It is the next thing to try. |

## A run's bytes

A chain's first input often wraps the run's, and so does an output. [Both now refer to it](../crates/protocol/src/state_machine/repeated_input.rs), and an ending's row keeps the short form too.

| bytes a checkout, in three copies, at 4 shards in the simulator | logged | sent |
|---|--:|--:|
| `b50c0255`, by its ceilings less their slack | 10,047 | 8,521 |
| the chain's input, and the header of chains | 9,652 | 8,165 |
| also the ending, with [the new header of an action](rows.md) | 9,174 | 7,846 |

The goal of 6 KB is far off. The nine dedup records hold 4.4 KB of outputs, which only logging a chain once, or a difference from the step's input, would remove. An awaited checkout still journals the input of each named undo.

## The workflow

These were made together, and no profile shows a gain from them: one hash and one search for a step's address, a chain's future that holds its draft by a box, and debts that are listed only when something reads them.
They cut allocations. The stage's samples lie in 420 functions, none over 0.3%, and **a third of them fall in a function's first 24 bytes.** So we infer that it waits for its code. That calls for inlining and a profile-guided layout, and not for fewer instructions.

With awaited steps, the worst single cost was an ending that worked out what each named undo was for, though none had been sent: 1% of a checkout. That is now done only for a step that may be named.
A declined card has no such peak. Sell-outs were not profiled.

Skylark's own `booking_code` pushed one character at a time, nine times a checkout, for 0.9%. It now fills an array. That is the example's gain, and not the runtime's.

## Many children

Each action walked all of its run's open chains several times. [`OpenChains`](../crates/protocol/src/shard/workflows/open_chains.rs) knows which are unsent, and which are not children.

| one parent, ms of one thread that simulates all nodes | 1,000 children | 9,900 |
|---|--:|--:|
| awaiting them | 45 | 558 |
| cancelling them while they sleep | 94 | 651 |

That is one run in the simulator, after the change. Before it, real processes took 15 to 90 times as long for 9,900 as for 1,000. They have not been timed again, and nor have workers or bystanders.

**Timers that fall due together are as they were.** `ALARMS_IN_A_TICK` wakes 20,000 a second whatever the thread can finish. They should wake only while the home's concurrency limit has room, and take turns for it with clients that wait.

## Imports

`workflows/` had a circle of 28 files. It now has none: a run's state comes first, then the parts with a state of their own, and then the files that add methods to `Workflows`.
Searches, recalls, sleepers and the census do their work without it. It still has 156 methods in 26 files, and several parts, such as `Shortages`, still show it their fields.
