# Two builds side by side

**Problem.** An application that followed the documented recipe for a patch called a bank twice, and paid out without
its approval. That showed on real processes, with one node a build ahead and then killed. There were five causes:

- `retire_patch` journaled nothing, so the build before it took such a run for an old one.
- Replay compared handlers and not keys. A service remembers a step only on the shard that it went to, so a changed key
  made the step a second time elsewhere.
- Code that asked for more steps in a replay than the journal had was let through, and those steps were sent unjournaled.
- A build that lacked a step's handler failed the step for good.
- A build that had an at-most-once effect as idempotent made an open call again.

The simulator saw none of it, because all its nodes ran one build.

## What replay compares

| option | |
|---|---|
| Route a step by its position, not its key | A handler must run where its key's rows are. |
| Journal each step's shard, and send it there again | Nothing happens twice, but new code gets a result from a key that it did not ask for, and undoes it under the new one. |
| Add the shard and slot to the digest | Free, but on a service of one shard it misses one change of key in 256, and a child then starts twice. |
| **Add a hash of the whole key** | Chosen. The digest also went from 32 bits to 64. |
| Compare inputs too | Turned down, since adding an optional field would pause every run in flight. That was [a mistake](#inputs). |

The rule is now that the code must ask for just the steps that the journal has, and must not end where it had waited. The
run is then as if that code had run it from the start. There is no override: `resume` on every paused run is what an
operator would try first, and it would pay without the approval.

Mended code has to get further than the code that panicked. So the journal counts the lines at its end that no code has
got through, and only on those may a replay ask for more. That is logged in an action of its own before it is sent. A chain
carries the tag of the action that journaled it, even if other code asks for it a line earlier.

## Inputs

We had reasoned that a step which has begun keeps its first input anyway. So it does, but the code then believes that it has made
another call than it has. An upgrade that sorted a list of payees paid one twice and the other never, and the run succeeded.

| option | |
|---|---|
| Compare the inputs of effects alone | An effect may be given what a plain step returned, or be in a child. Swapping those pays twice too. |
| Put a hash of the bytes in the digest | A `HashMap` would pause runs at any failover, and a new field at every upgrade. |
| A hash that ignores nulls and all order | It takes `(payer, payee)` for `(payee, payer)`, and a new field with any other default pauses. |
| Compare only the keys that both inputs have | Two carts with different items would agree. |
| **Journal each input, and have the new build's type read both** | Chosen. Equal bytes, the usual case, need no reading. |

JSON does not tell a set from a list, nor a struct from a map, and Rust's type names are lost inside serde's `flatten`. So the type is
asked by experiment: an array is a set if a repeated member does not come back, and a field is new if it comes back without having been
written. Each experiment reads the whole value, so there are at most 32 for arrays, shared out without regard to order. An array that
gets none counts as a set, since a wrong guess the other way would pause runs whose code has not changed.

One action can ask for 128 MiB of inputs, which no log entry could hold. So after 4 MiB a run keeps digests, which ignore only
the new fields that are empty.

An idempotency key had a hash of the input's bytes, so a `HashMap` changed it across a restore. It now has that same digest, and the
effect's id. The step alone would not do, since a restored run may make another call there. The digest is logged with the intent, so a
new build cannot change the key of a call that is under way.

### What an attack found

Each of these failed a test before it was mended.

| hole | mend |
|---|---|
| `serde_json::Value` rounds integers of 128 bits. Two payees with neighbouring numbers were one, to a replay, a key and a retry. | Comparisons use a tree that keeps each number's digits. |
| A batch of over 31 pairs left no experiment for any pair, so payer and payee could swap. | A replay has both values, and also asks about just those arrays whose order differs. |
| With over 32 empty entries, all were taken for defaults. Two maps of forty accounts to zero agreed, and a new `None` in each of twenty lines changed a key. | One experiment serves a field in all the items of a list. A large object is taken for a map, and a replay compares empty entries too. |
| Serde does not report what it skips under `flatten`, so a value was written that could never be read. | A flattened value is read again as it is written. |
| An effect that made over 1 MiB of its answer failed as if the outside had not acted. | It is in doubt, as after a defect. |

These experiments have since been [replaced](bugs/different-inputs-join.md), as they still missed some orders. The costs below are from before these mends.

## Retiring a patch

Journaling the same mark as `patched` was the first idea. Then the line could never be deleted, since the last build pauses
a run with a mark that it does not know. So there are two marks, as with Temporal's deprecated patches. Code with `patched`
takes either for the new side, and code with neither call passes over the retired one.

## A missing handler

Failing the step was documented, with the advice to deploy handlers first. But another build may have begun that step, and a
failed undo is never tried again. The shard now logs nothing and tells the workflow, which shows as paused and keeps sending.
The price is that a handler which nobody registered pauses its runs, where it used to fail them.

## Cost

Instructions, counted by callgrind over 1,000 rounds of a microbenchmark on a release build. The chain has nine steps, and its input has
eight fields in 137 bytes, with a list, a set and a `None`. Followers' work on the extra bytes is not counted, and no cluster was timed.

| | instructions | bytes logged |
|---|---|---|
| building the route, with the hashes of its keys and the digest | 840 | 11 |
| journaling the chain, if its input is the run's own, as a checkout's is | 1,160 | 39 |
| the same, with any other input | 1,180 | 178 |
| replaying it, if the bytes are equal | 90 | |
| replaying it, if a field was added | 69,000 | |
| the digest, for each idempotent call | 105,000 | |

## Can the simulator tell?

A workload may now name a next build, and every node that starts comes up in either. `tests/seeds/releases.rs` draws two
neighbours of the recipe, or the change with no patch. On the code before this page, more than 10 of its first 24 seeds failed.

| break | first failing seed | failing seeds | promises broken |
|---|---|---|---|
| retire-without-a-mark | 2 | 10 of 169 | its own audit: a needless pause |
| replay-ignores-keys | 6 | 11 of 43 | 2 3 5, and its own audit |
| replay-runs-ahead | 0 | 11 of 148 | 3 5 |
| fail-an-unknown-step | 0 | 11 of 58 | 3 5, and its own audit |

With its parts that swap two payees, `replay-ignores-inputs` fails 16 of the first 60 seeds, from seed 0 on.

The harness first took an upgrade back if any run was still live after 8 s. In one seed of 1,500, timers were later than
that, because of shifted wall clocks. It now goes back only for a run that is paused.

## Upgrading the runtime itself

Nodes refused any peer with another wire version, so each release needed a full stop.

| option | verdict |
|---|---|
| Each link agrees on a version | It does for messages, but a record goes to replicas that join later, and into backups. |
| The coordinator raises the version once all nodes report it | Nothing to forget, but a bad build could not be taken back after the last restart. |
| **A version in the layout, which an operator's command raises** | The layout already reaches each node ahead of any message, and is saved with its data and in each backup. |

The greeting's two bytes for the version now hold the version in force and how far the build is ahead of it, so they are as before for a build that is not. The test needs a real second build, and no later release exists.
So a script makes one, with a record that this build cannot decode.
