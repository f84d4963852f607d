# Who can meet the open losses and wrong answers

The goal was that [the known issues](../docs/known-issues.md) hold no loss or wrong answer that an ordinary user can meet under the defaults. **It is not wholly met.** Of the 20 rows, ordinary code can meet three with no fault,
and two more need only a common fault. None of the three loses data or charges twice. The verdicts are model-labelled, from each bug's page and test.
Those counts leave out what [a later test](newcomer-2.md#other-forms-of-the-unsafe-defaults) found. Ordinary code meets those with no fault or with one replay, and one of them can charge twice.

## An ordinary user can meet these

| issue | it takes | and then | why it stays |
|---|---|---|---|
| [A fallback cancels `gather`'s child](bugs/retry-cancels-sibling-child.md) | Python. Children with ids of the code's own, a failed `gather`, other work that shares a value with the open child's input, and then a join of that id. With derived ids, the default, there is no join. | The join fails, and says why and what to write. | Keeping the child lost data. Pausing at the join was weighed too: it would stop the programs that catch this failure and rightly succeed. |
| [A limit is passed](bugs/limits-miss-unseen-uses.md) | Rust. A limit on concurrency, a call that uses tokio's `spawn_blocking` and not Tidewater's, and an attempt past its time limit, by default a minute. Its other forms need a paused process, a restore or a clock's leap. | More calls are open than the limit allows. | tokio does not say who spawned a job. Never dropping such a call would hang all those that have no timeout of their own. |
| [A coroutine is not named](bugs/python-call-is-not-awaited.md) | Python. A forgotten `await` of the code's own coroutine, which only a cycle, a global or a structure of over 2,000 values holds. | The run does what its code says, and Python warns. Only the note in the result is missing. | It would take a collection at each run's end, and a global would still be missed. |
| [A late change of a schedule or a token](bugs/late-try-undoes-schedule-change.md) | Plain HTTP with no `Tidewater-Aim`, and no SDK, command or console. A frozen machine or a proxy holds the request, its client's hang-up is lost, and another change is confirmed meanwhile. | The later change is undone, as with any unconditional `PUT`. | See below. |
| [A late try after a refusal](bugs/unheard-hang-up.md) | The same, or a route of one's own, with a refusal in place of the other change. | A signal acts after its repeat was refused. | The same, and Skylark's contract has no such header. |

**A 428 for a change without the header was rejected.** `curl` exits with 0 on it, so a script that revokes tokens would go on succeeding and revoke nothing. The way out would be a value such as `any`, which every such user would then send.
A 307 to the aimed request has the first fault too. Refusing a request for its age adds little: the ingress already looks for a hang-up, and neither a frozen machine nor a proxy shows the age.

## These need more

| issue | it takes |
|---|---|
| [A changing default](bugs/default-is-made-anew.md), in Rust | Stored rows that lack a field whose default is a coarse clock. A thread now stops such a build at its first reading after the value has changed. Two values get out only if a failover or a restart gives the row to a thread that has yet to see a change. |
| The same, in TypeScript | A default that is an instance whose change shows in no field, nor in its JSON or its text. |
| [A lost TypeScript side goes on](bugs/then-resolve-outlives-timeout.md) | Code that is a queue but for its intent: a race's side hands a job to a promise that other code made after the side began, from the end of an earlier job. Removing the rule would pause every `p-limit` beside a timeout, which is far more common. |
| [A random child id](bugs/random-child-id.md) | The loss of the whole cluster, a restore, an id that the code draws though it may be left out, and a list that names that id against the guide. |
| [A list that says too little](bugs/lists-that-say-too-little.md) | A restore with a flag that says to trust it. |
| [A second `init`](bugs/histories-that-look-alike.md) | Every machine without its folder, and `init` again, within the file's first hour or with a file that has no `created_at`. `init-cluster` writes that line, but files from before `499d1cdc` lack it. Demanding it would break the contract's `init --dir DIR` for a file that was written by hand. |
| [An override beside an old disk](bugs/histories-that-look-alike.md) | A lost majority, an old disk, and the operator's order. |
| [An old row is shared](bugs/old-row-is-shared.md) | Data from `6f4629af`, a table that is then made nested, and another key that uses the old row's name and has its slot, one in 256. No fault is needed, but no later release writes such rows. |
| [Two disks lose their last flushes](bugs/log-tail-lost.md) | A power cut, and two disks that lie about syncs. |
| [A replaced host](bugs/ousted-host-votes-again.md), [a move back](bugs/old-host-after-a-move-back.md), [decommissioned machines](bugs/former-machines-take-over.md) (three rows) | A retired machine that boots with its old disk, beside a peer with an old or empty one, and cut off from the rest. |
| [A resumed process](bugs/copied-machine-votes.md) | A snapshot of a machine's memory, and a cut. |
| [A listing misses a run](bugs/listing-misses-runs.md) | A clock that is over a minute behind. The listing says `incomplete`. |
| [A slow clock repeats times](bugs/slow-clock-after-restore.md) | A clock that is behind, and either a restore or a schedule that `6fd6bd7e` deleted. |
| [`rollbacks` counts twice](bugs/loss-counts-twice.md) | One cut that takes two attempts on two shards, and then a failover of the home or a lost report. |

## The scripts that found the unsafe defaults

Those with no case of their name were run again as they were, and all gave the right answer or a refusal that says what to do. These tests hold the values:

| what the script showed | test |
|---|---|
| A proxy's refusal is believed | `a_proxys_own_answer_is_no_verdict`, in each language |
| A client in a second event loop | `test_one_async_client_serves_several_event_loops` |
| Calls past their time limit pile up, or run twice | `stalls/timed_out_calls_pass_limit`, `test_overdue_calls.py`, `overdue-calls.test.js` |
| A retry changes its key; a child joins last night's | `sdks/conformance/cases/test_safe_defaults.py` |
| The real clock moves a timer | `test_real_clock.py`, `real-clock.test.js` |
| A function gets a `Call` as its amount | `test_signatures.py`, `signatures.test.js` |
| The eight stalls | `tools/cases/stalls`, and `reports/no_worker_refuses_starts` |

The TypeScript form of the clock's script and the Rust form of the proxy's were not run again.
