# Who owns a shard's state

**Problem.** `Leader` had 151 methods, spread over 28 files, and any of them could touch any of its 20 fields. `Context`
had 18 public fields, and went mutably to everything, even to the state machine, which could thus have sent a message or
set the clock. The files were small, but no signature said what a call might change. With several threads to a node, and
admission about to be replaced, that had to be known.

## What was built

`shard/mod.rs` has the table of who owns what. The fields of each part are private to its folder.

| type | methods | owns |
|---|---|---|
| `Leader` | 33, of which 18 are one line for the replica and the coordinator | the parts, and the work that is held back |
| `Executor` | 55 | the state machine, the open entry, the barrier |
| `Workflows` | 55 | the live runs |
| `Split`, `Effects`, `Backup`, `Admission`, `Watermarks` | 25, 16, 6, 4, 3 | what their names say |

A part is lent the others that it needs: `Effects::intend` takes `&mut Executor`, and so cannot touch a run. Calls go one
way, down to the executor. Three places used to call back up:

- Discarding an action told its workflow. The executor now takes a closure for that.
- An outside call's answer re-entered the barrier's dispatch. `Effects` now returns it to the leader.
- A start asked admission, and a result fed it. `Workflows` now returns the start, or the chain's time.

`Context` holds an `Environment` (time, layout, application, settings), which can be read through it but not assigned, and
an outbox, which is private. The state machine gets an `ApplyContext`: the time, the layout and the store. A handler's
transaction gets those and the fates to read, and no way to send.

## Options

These were weighed and not built: they differ in how the code reads, not in anything that a run could measure.

| option | why not |
|---|---|
| Parts return lists of actions, as in Restate | An allocation or a shared buffer on every step, and a handler's next line often needs the action's point. |
| One struct of borrows, given to every part | It is `&mut Leader` under another name. |
| Pass time, fates, dice, store and outbox one by one | Most functions that send need four of the five. The price of keeping them together: `&mut Context` is still broad. |
| A public `context.env` in place of `Deref` | Anyone could assign to it. |

The compiler does not hold two rules. `Executor::lend_to_replica` is meant for the replica alone, and the methods in
`context/turn.rs` for the thread alone, but Rust cannot limit a method to a module that is not its ancestor.
`Replica` is still one type over many files.

## Showing that nothing changed

With `TIDEWATER_TRACE=digest`, each simulated cluster prints a hash of every output of every node, in order, with its time: the
encoded bytes of each message, flush, checkpoint and response, each outside call, and the kind of each event.

    scripts/trace-digests | sha256sum

That runs 500 seeds of each sweep, and the staged tests: 2,742 clusters and 57 million outputs.

| commit | what it did | digest of all |
|---|---|---|
| `7493c45`, with the script of `3418110` | before | `4dadd9b527e260d2` |
| `3418110` | the words | `4dadd9b527e260d2` |
| `4eb33fa` | the owners | `4dadd9b527e260d2` |

The first comparisons failed, and neither cause was in the protocol. The renaming had reached a field of a test's
application, and applications' values carry their field names; that was taken back. And the tests in `features/values.rs` differ
between two runs of one build, since they send hash maps and share a counter. The script leaves them out.

One thing did move. A row cache that is let go now reaches the host at the end of the turn's outputs, not among them.

## Words

Older pages of this journal use those on the left. Saved files keep the key `edition`, and the command line `--patience-s`.

| was | is |
|---|---|
| ledger | state machine |
| floor | low watermark |
| standing | descriptor |
| news, hearsay | gossip; pulling notices |
| life | boot, boot id |
| edition | layout version |
| ballot | recovery election |
| canvass | commit probe |
| memory (of a step) | dedup record |
| patience | timeout; in a transaction, its wait policy |
| wish | awaitable |
| course | step digest |
| deed | `AfterFlush` |
| letter, bell | envelope, notifier |
