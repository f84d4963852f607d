# The catalog, and the code host

**Problem.** Steps are to run in other programs. But the engine held the whole `Application`, closures and all, in 33 files. Most of them wanted only a fact, such as a name or whether a
step is an effect. Seven methods ran code, and their callers each checked the quarantine and told the watchdog, which make sense only for code that shares the node's process.

**Choice.** An `Application` builds two things. The `Catalog` is plain data that can be encoded. `LinkedCode` is the one `CodeHost`, a trait of eight methods. It takes a handler's rows as
the untyped `Access`, so the engine no longer makes a `State`. The quarantine's checks for steps, inputs and calls moved into it.

| option | verdict |
|---|---|
| An enum of a linked and a remote host | No cheaper: each step was an indirect call already. The engine would go on naming the linked types. |
| Design the remote host's answers now: "not yet", conflicts, activations | Nothing could test them. Each is a new variant of a result that the engine matches in one place. |
| Move `application/` and `value/` to a crate of their own | Not yet. The engine still names `Execution`, `Command`, `Occurrence` and `Failure`, and a proxy for remote workflows is to run on `Flow`. |
| **A catalog and a trait, as modules** | Chosen. |

**What a second host still meets.** `begin_run` gives an `Execution`, which a remote host would make from a built-in workflow. A run's quarantine stays in `workflows/quarantined.rs`, since pausing and resuming are the
home's. An outside call leaves as an `Output`, and the node gives it to `LinkedCode`. `Boot` names that type, and its catalog is fixed for the boot.

**Checked.** 3,629 trace digests were compared before and after, from the scenarios, the features but for the long ones of load, and 100 seeds of each sweep. 212 differed. Compared test by test, the differences
were in six tests, which also differ between two runs of one binary, as hash sets in their inputs make them.

**Cost.** One more indirect call for each step. It was not measured.

## A crate of its own, below the protocol

The plan was an SDK *above* the protocol, once the engine no longer named it. Workers overturned that. A node runs every language's workflows on `Flow`, so that undos, retries and limits are written once.
Schedules and limits are ordinary handlers too. So the engine needs the SDK for good.

| option | verdict |
|---|---|
| Above the protocol, with an untyped `Flow` left in the engine | Each of `Flow`'s methods would be written twice, as a core and a typed wrapper. |
| Only `value/` | It would leave `application/` free to name replicas and logs. |
| **`sdks/rust` and `crates/types`, below the protocol** | Chosen. The SDK had named only a few of the engine's own types. Those moved down, and the watchdog's part of `LinkedCode` moved up. |

**Cost.** A change to the SDK still rebuilds the engine. 48 items that only the engine uses became public, and are hidden from the documents.

**Checked.** 52 trace digests, from three seeds of each sweep, were the same before and after.
