# A run's states

## The problem

A run's state was spread over seven places: five optional fields of its progress (`execution`, `paused`, `killing`, `returned`, `ending`), a flag for having continued, and
an entry in the backlog. `execution.is_none()` meant paused, killed, waiting for a replay or continued, and each caller had to know which could reach it. The home also borrowed the
execution's inbox, debts, patches and usage directly.

Workers need a state in which the code is away, and sleepers one in which there is no code. Each would have been one more field.

## Options

| | verdict |
|---|---|
| An enum of the whole run, with the progress inside its loaded state | The types would forbid any use of a run that is not loaded. But some 150 places read the tag or the chains, and most are right for a run that has none. |
| **One enum, `Phase`, inside the progress** | What follows from the journal in every state stays a plain field. What only running the code can tell is in `Running`. |
| A trait for executions | A worker's workflow is to be driven by a built-in one on today's `Flow`, so there would be one implementation. |

`Execution` now answers with plain data, and its insides are private to `application/`. A killed run ends by `end_with`, and no longer by pretending that its code has returned.
An ended run drops its execution at once.

Of 2,650 trace digests, with the slow tests and 40 seeds of each sweep, 2,558 were the same before and after. The other 92 are from `features/sagas.rs`, `backup.rs`, `careless/` and `inputs.rs`, and differ between
two runs of one build as well.

## Where the next states go

- **A parked run** was to be `Unloaded` without being in the backlog. That would have kept a `Run` in memory for each, so it [left the states altogether](sleeping-runs.md).
- **An activation** is a wait of `Running`, as an alarm is. `Execution::next_due` is where the home learns of it, and `occur` journals the decision and runs the proxy on.
  A rollback makes the run `Unloaded` and gives it a new execution number, by which a late decision is known.
