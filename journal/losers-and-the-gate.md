# What is undone, what is named, and one gate

## The problem

Independent tests found some thirty ways in which a workflow lost work or ended with a wrong answer, with no fault ([roots](finds/roots.md), the first two). One guess, "the code has received it", decided both whether a step was
undone and whether it was reported. And the order of steps and undos was checked before waits, and not at the send.

## Options

| question | chosen | rejected |
|---|---|---|
| Has code of the workflow's seen a result? | Know the flow's own futures by their types' names | Watching whether a side ends in the poll that took the result. An `async` block can keep a copy |
| Is a dropped chain a loser? | Not if it has outlived the losing branch that last polled it | A `keep()` method, which leaves the guide's recipe broken |
| Which step is a loser's twin? | One with its key and its handler or undo, that overlapped it | Any step for the key, so that a read spares a loser. Any earlier try, so that a loop of takes is never undone |
| What does a parent know of a child's keys? | The values in its input | Sending the keys back with the child's end, which needs a new field in every stored ending |
| How does a cancellation after an effect end? | `cancelled`, in doubt | `failed`, which broke clients that wait for `cancelled` |
| Who sends the rest of a chain after a limited step? | The run's books | The chain's future, which a timeout drops |

The rules that move a step's position stand behind one patch, asked for only where the two versions differ. Names take no positions, and need none.

## Wrong guesses

- That `replaced_chains` could go. A node replays last decisions too, so older journals need it. It also covers a hold that a worker's code has confirmed without reading it.
- That a failure in a cancelled run is always due to the cancellation. The sweep of mixed builds has runs that fail by themselves first.
- That the last release's workers send `lost` only for steps. [Eleven more](bugs/first-fixes-of-losers.md) were found with that one.

## The generator

`crates/simulator/src/generated/flows` draws workflows of chains, nested joins, races, retries, hedges, children, signals, limits and compensations, and runs them under faults, linked and in workers.
On the mended engine it found one more clean failure that hid a charge, in 13 seeds: code that passes on `not sent`.

On `6fd6bd7e`, linked, each of its 100 seeds fails. The first violation of each:

| violation | seeds |
|---|--:|
| a step that the code relies on was undone | 49 |
| a stopped run does not name an effect | 33 |
| a signal was not read exactly once | 13 |
| a step that never reached the code is not named | 4 |
| a step that followed its undo is not named | 1 |
