# Steps in the user's PostgreSQL

**The problem.** An idempotent call into one's own database needs a table of keys, and `examples/reviews` shows how much care that takes. The usual way by hand also has a hole:
an error at `COMMIT` is retried, and if that was the last attempt, or the run is cancelled in the pause, the run fails cleanly while the writes stand.

**The decision.** A library on the plain step, with no new message or record: [a key has one outcome, and the database holds it](../sdks/postgres/README.md).

| question | chosen | rejected |
|---|---|---|
| When is the key written? | First, so a repeat runs none of the function, and waits for a frozen attempt. | Last, in one statement with the result. It saves a round trip, but a function that says `COMMIT`, as is the habit with `pg`, would commit its writes without the key. |
| What does a failure leave? | A row, written after the rollback, and the next try has a new key. That one statement also finds a commit whose answer was lost, and shuts out an attempt that froze before it began. | Nothing: a frozen attempt could commit after its run had failed cleanly. A savepoint: each success would pay for it. |
| The database is away | The outcome is unknown, and the step waits. | A retryable failure: an earlier attempt may have committed. |
| Old rows | They stay until `forget`. | An age by default: a run may be paused for any time. |
| A restore | The table is the list, so it keeps each step's input and its run's id. | A key from the run's id and a count, which needs no list. An id that is used again after its retention would skip its writes. |
| The SQL | One file, and a generated module for TypeScript. | Functions in the database, which would need migrations of their own. |
| Blocking functions in Python | Refused. | They would need the protocol a second time. |

## What the tests found

- A result of over 1 MiB committed, and the node then refused it. The size is now checked before the commit.
- A step with an undo had lost its run's id, since the node replaced that with a digest of the arguments. The digest is now appended.
- `restore` refused the line of a step with no arguments, whose input is null.
- Every `Simulation` gives the same keys, so a second one on the same database skipped its steps. Each now has a prefix of its own. Real clusters differ by their random incarnations, against a first guess.

A commit with no answer is staged by a synchronous standby that does not exist: the transaction commits, and then waits.

## Figures

`tools/comparison/peers/python/transactions.py`, three times, with 300 runs of each way by turns. All ran on two cores of a host whose load was 40 to 100, with the `ci` profile's server, PostgreSQL 15, psycopg 3.3.11 and DBOS 3.9.0.
Tidewater has three nodes and is asked over HTTP. DBOS runs inside the client's process, with a datasource at `READ COMMITTED` on the same server. The times are p50 / p99 of a workflow, in ms.

| transactions | flush | the step | by hand | DBOS |
|---|---|---|---|---|
| 1 | 8 ms | 32.7 / 38.1, 32.8 / 39.3, 33.6 / 39.4 | 32.2 / 38.9, 32.1 / 38.7, 32.9 / 40.7 | 53.8 / 62.4, 53.0 / 63.1, 54.2 / 62.8 |
| 3 | 8 ms | 69.3 / 81.1, 76.7 / 87.1, 74.0 / 86.3 | 68.4 / 81.5, 75.3 / 80.9, 71.9 / 83.0 | 94.9 / 106.4, 101.4 / 115.8, 95.4 / 116.1 |
| 1 | none | 5.0 / 8.4, 5.7 / 15.1, 6.8 / 13.7 | 4.3 / 7.9, 5.1 / 12.7, 6.3 / 13.2 | 8.0 / 14.4, 8.3 / 19.9, 10.2 / 16.3 |
| 3 | none | 12.7 / 26.2, 11.9 / 22.6, 11.1 / 20.9 | 11.0 / 21.3, 10.6 / 19.8, 10.1 / 19.0 | 22.5 / 35.9, 19.7 / 36.9, 18.3 / 37.0 |

The step is 0.3 to 0.7 ms slower for each transaction than the way by hand. It writes a wider row with a second index, and reads its input again; their shares were not measured.
Its lead over DBOS is about the same for one transaction as for three, so that comes from a run's start and end. A further transaction costs both about 21 ms. Throughput and TypeScript were not timed.

## The overlap was not built

A step could run its statements while the earlier steps are being saved, and commit at the barrier. The commit's own flush could not begin sooner. So the most that this saves is the statements' time, or one flush if that is less.

The same runs timed the statements, from asking for a connection to just before the commit: 1.1 to 1.4 ms at the median. That is **4% of a workflow of one transaction, and 5% of one of three.**
A transaction of 8 ms or more would gain a whole flush, a fifth of its workflow.

Against that, by arithmetic: a short transaction would hold its locks and its connection for two flushes in place of one, so a hot row, and a pool of ten, would take about 45% fewer. A lost shard would hold them for a whole failover.
It would also be the only code that reaches an external system before the barrier, and would need new messages, a checker and a model. A slow read can overlap already, as a handler with `reads_outside`.
