# Repairing a run

The manual is [docs/operating/repair.md](../docs/operating/repair.md).

## The problem

A typing mistake in a handler failed every run that reached it, and undid their work, in the minutes before a fix was deployed. A call
that never got a clear answer could only be killed. A failed run could only be started again from its beginning, which charges twice.
And nobody could learn before a deploy which live runs it would pause.

## What the peers do

| | a defect | going on from the middle | before a deploy |
|---|---|---|---|
| Temporal | An activity is retried for ever, and a workflow's task too. | `reset` replays a prefix of the history, and runs all that follows again. | a replayer, for histories that the user has fetched |
| Restate | It is retried, and then the invocation is paused. | It restarts from a prefix of the journal, under a new id. | nothing: invocations are pinned |
| DBOS | The step fails. | `fork` copies the outputs of the steps before a number, under any id. | nothing: workflows are pinned |

None of them knows which steps are undone, or which calls must not be repeated. Both are left to the operator.

## Decisions

**A defect pauses.** The step's shard drops what the step did and answers with a refusal that is not stored, which is how a row of another
key was already treated. The home sends the step again, so a deploy is all that is needed. An effect whose `record` has the defect keeps its
answer, and only `record` runs again. The run gives up its place in admission, or one bad deploy would shut the home. A step that is quarantined
for killing its process still fails, since each further try costs a process.

`--fail-on-defect` brings back the old rule for a whole cluster. A flag for each step was rejected: a step that wants to fail can catch its own error.

**A settlement is journaled at the home, and the step's shard decides.** The step may be ending by itself just then. Its deduplication record
already picks one result for each step, so the settlement travels as one more try, and the operator is told if the step's own result has won.

Between two tries of a plain step there is no step to settle. The settlement is then journaled under the call's idempotency key, which each try hands to the next.
Matching by step and input would have caught a later call that only looks the same.

**A fork runs the code again and looks its chains up**, by their steps, keys and input. Replaying a prefix, as the peers do, was tried on paper and
dropped: the prefix has steps that were undone since, timers that would fire at once and so lose every race, and permits that are long released.

- A fork's id follows from the run's. With a free choice of ids, two forks could each make the calls that remain.
- Its code sees the first run's id, seed and clock readings. Otherwise every key and input would differ, and nothing would be found.
- An at-most-once call or a child with no result that stands is never sent. The fork pauses there until an operator settles it. So it does if the
  code asks for the same step with another input while the earlier one is unclaimed.
- What an undo from `flow.undo_with` undoes is known only to the code. The operator must list it, since a guess could leave a seat sold twice.

**Only a run that did not succeed keeps its journal**, up to 1 MiB. Each replica moves it into the history as it applies the end, so nothing more
is logged, and a checkout that succeeds costs the same. `--keep-values` keeps those of successes too.

**Replays for values, forks and checks happen off the shards' threads**, at the ingress or in the command. A journal has each chain's result and
only a digest of its input, and storing inputs would have cost every run.

**`check` plays a node on loopback.** The other way was a worker that registers with the cluster and is marked to get no work. But its manifest
would have to pass through the catalog without taking force, and a fault there changes a live cluster. Reading journals cannot.

## What the generator found

`GeneratedRepairs` has defects, unclear calls, races, children, two builds, and an operator who retries, settles, kills and forks at random.
It found these faults in forks, none of which the scripted cases had met:

- An idempotent step's `record` ran twice, if a later step of its chain had failed, or if the step was abandoned and then finished. Such a fork now needs `--from-step`.
- The replay of a killed run could stop early and unnoticed, so that the plan lacked steps. A plan's steps must now be the history's.
- A fork of a fork lost the key of a call in doubt, and ran a chain that its predecessor had held.
- A chain that had been released still counted as held, so a settlement answered it while it ran.

Making a released chain depend on the action that released it was tried too. The checker of exact rollback refused that, so a rollback can still hold a chain again that has left.
Its calls are not repeated, but a settlement in that moment would hide their outcome.

## The console

The runs that an incident has cost a call are found by a label, which the home sets when such a call comes back failed. Reading the histories of all runs that ended near
the incident would have cost seconds under load, and the coordinator hears nothing of single runs. A run that has lived through two incidents is counted in neither.

## What is left

- A plain step that is retried after its exceptions sits in a timer, so a listing does not show it as stuck, and `retry` does not wake it.
- A run that has continued, or was restored from a backup, cannot be forked.
