# Keeping and finding what each run did

## The problem

An ended run kept only its outcome. Nobody could find a traveler's checkout or see where it had failed, and a gateway that refused every call showed nowhere.
The remedy has to be on for every run, and the checkout has few microseconds to spare.

## Where a history is kept

| option | for | against |
|---|---|---|
| Export to another database | Any query | A second system to run, and a history that can disagree with the outcome |
| Keep the journal | Nothing new to log | It has every step's values, so it is several times larger |
| Rows of its own | The ending stays small | Splits, restores and expiry would each have to keep two rows together |
| **The tail of the ending's row** | All of those already work, and it is one write | A poll reads a larger row |

Each replica derives the lines from the journal as it stores the ending. The home logs only what a journal lacks: a time, labels, children's ids and rollbacks.
Those are one more write of the same action, so they are discarded with it. The next action logs again any rollback that went that way.

A call's attempts are known only at the effect's shard. They travel back in the chain's `Kin`, which is absent for a call that was answered at once.
A second dedup record keeps them, so a step that is sent again reports the same. Logging each attempt would make the count exact through a failover,
but an outage would then write to the log at the rate of its retries.

Timelines stay. They have the time of each step on its own shard, which feeds the stages and traces, and which would cost every hop bytes if all runs carried it home.

## The index

One row for each label and one for the run, keyed by the label's hash, workflow, state and inverted time. A search merges the lists that it wants, and reads each run that it finds.
So a stale row or a hash collision does no harm, and rows are written blind.

- **Pages of many runs in one row** would be fewer writes, but a split moves rows by slot, and a traveler's list has one run at a time anyway.
- **Deleting the rows with their ending** needs a read of each ending on every replica. The rows carry the ending's stamp instead, and a pass of their own expires them.
- **Runs in memory are not indexed.** A leader looks through them, and there are at most 50,000.

## An unclear call's cause

Released programs write `Err(Unclear)`. A struct with a constant of the same name keeps that compiling. A thread-local would also have kept it `Copy`, but loses the cause across tasks.

## Stuck

Ten seconds is longer than any failover. A call's first attempt is excused, since its time limit may be minutes. Being stuck is not logged: a new leader counts from its own start.
`status` keeps its exit code, because rollouts wait on that, and a deploy may be the cure.
