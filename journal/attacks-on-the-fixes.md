# Attacks on the fixes of the wrong answers

One reader, who had written none of the fixes, wrote ordinary applications from the documents and looked for the places where two new features meet.
Each suspicion came from reading the code. Each finding below then failed as a test, beside a control that passed. The tests are in the simulator's `features`, unless another place is named.

## What broke

| | what happened | fix | test |
|--:|---|---|---|
| 1 | **A second try was undone with the first.** A hold timed out and was tried again. The loser's undo came last, and the booking succeeded with no room. The release ran no such undo, so this was new. | A step waits while a loser's undo is still to come for its key. | `second_tries` |
| 2 | **A deposit was lost at `continue_as`.** One side of a race called it, and the other took a signal in the same poll, after the input was made. | From that call on, no signal is taken and no wait begins. | `dropped_signals` |
| 3 | **A join that timed out swallowed its signals.** Two of three approvals were never seen again, nor listed as unread. | The join gives them back. | `dropped_signals` |
| 4 | **A child hid a charge.** It timed out on a charge that succeeded, and returned `Ok(false)`. Its parent failed cleanly. | A success with leftovers reaches the parent's journal as a doubt, and its code as the output. | `hidden_doubts` |
| 5 | **A refused output hid a charge.** The code charged and returned `Ok`, the output did not read back, and the failure was clean. | It is in doubt if any step stands. | `hidden_doubts` |
| 6 | **A successor ran an ended child again,** though it joined a live one. So an invoice that a child's id should have charged once was charged twice. After a restore, two listed charges were repeated too. | All runs of one workflow are one parent. | `successors_children` |
| 7 | **A filled field was dropped** if another struct of the value had a default of that name, or skipped one. | Blank fields and others are counted and probed apart. | `value::tests::losses` in the protocol |
| 8 | **Writes are lost** if a table becomes nested in a rolling restart. | The row that a key names is [one row under both declarations](bugs/flat-after-nested.md). | `rows::changed_declarations` |

The generated sagas now make second tries, and hold a clean failure to what all its descendants did. With the fixes of 1 and 4 taken out, their sweep reported both.

## Choices

**1.** Waiting for every loser would stall each fallback behind the slow thing that it replaces. Rows belong to a key, so only a step for the undo's key can be harmed.
A child's steps and steps that were sent before the timeout are not held back: the run cannot see the first, and the second were concurrent by the code's own choice.

**3.** Code on a side of a join may have kept its signal, so only a side that is the bare wait gives it back. A chain marks itself in `into_future`, but a signal's wait is a future already, and making it
anything else would break `select!` and `pin!`. So the join knows it by its type's name. A join inside another that is dropped still keeps its signals.

**4.** A stored result cannot gain a field, and a new journal line would have touched replay. A kind of failure that carries the output is journaled, counted and reported by a kill with no further code.

**6.** I first mended the restore alone, by keeping a listed child's unused lines in its ending. That passed, and was thrown away once the cause showed without any restore.
The price is that a schedule which gives each run's child the same id and input now joins the first, as a loop in one run does. That shows in a first test, where the repeat depended on timing.

**7.** The comparison is still a heuristic. A dropped field is missed if another of its name, with the very same scalar, is filled in as a default. So it is if another of its name is read
and not written back, and both are blank or neither is. Grouping by path would close the second, but a map's keys would then use up the probes.
Both were [mended later](values-read-back.md#a-name-that-occurs-twice).

## What held

- **`init`, on real processes.** A restored cluster on three empty folders, and on two images from before its first start. Two of three folders emptied. A grown cluster's three founders emptied, with the later machines
  down, and with the first file. Each got a stray `init`, and none answered 404. Three `init`s at once. `up` on one host killed in its first 20 to 400 ms. After a mistaken `init` on three
  empty folders, the real ones were put back one at a time, and served their data. These were throwaway scripts.
- **Restore with `continue_as`,** with the calls made by the runs or by their children, and listed under the workflow's id with identities.
- **Released programs.** `hello`, `pipeline` and the Rust blocks of the released guides pass their tests after the changelog's steps, which were `PartialEq` and one nested table. `transfers` and its tests compile.
- **The handed-over cases.** Each has a test and a control in the repository. The one of a unique name on four shards now asserts that the runs pause.
- **Kills and abandonments of generated sagas,** with their retries, losers and children, under the simulator's checkers: 40 seeds with 772 kills, and 30 more with splits. 30 seeds of sagas with splits and short turns held too.
- **A new field under the build before,** in a signal, a successor's input, a resumed chain and an undo (`taken_back_builds`). A kill of such a run, with the old build brought in at 32 different moments, always named its last unread signal.
- **By reading only:** a restore with retries or kills; nested rows with old folders, undos and splits; repeated signals and starts across runs; an effect's answer between two builds.

A run that goes past a limit, or is cancelled, still fails cleanly after a charge that its code received and named no undo for. That is the documented rule, and I left it.
