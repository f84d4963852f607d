# Permits and clients: finds in the change since 6fd6bd7e

Tested at 76a9eafd. 6fd6bd7e passes each unless its entry says otherwise.

### 1. queued_part_ignores_cancel, queued_part_ignores_timeout (wrong)

`workflows/queued_part_ignores_cancel.py [--timeout]`. New: 6fd6bd7e passes both.

A chain has two limited steps, a quote and a charge, and the charge's rate is used up. The run waits in the charge's queue. Cancelled there, it
stays queued for the whole period (20 s here, a day for a daily rate), **then charges and ends `succeeded`**. With a timeout of 2 s it also stays,
charges 18 s after the code gave up, and only then fails, in doubt. On 6fd6bd7e it ends at once, cleanly, with no charge.

- Promise: `docs/coding/rate-limits.md`, then and now: a waiting run "can be cancelled, and `flow.timeout` gives up its place in the queue".
- Cause: `relay.rs` gives a later part's ticket to the run's books (`User::Part`), and nothing withdraws it. That is on purpose
  (`journal/bugs/permit-follows-chain.md`; "a chain under way runs to its end"), but the page's promise has no exception, and released programs rely on it.
  Under overload such a queue never sheds its timed-out work.

### 2. limited_chain_fills_journal, limited_chain_fills_lines (promise)

`workflows/limited_chain_fills_journal.py [--lines]`. New: 6fd6bd7e passes both. Plain use, and the limit is never reached.

40 chains each fetch 500 KB (a limited step) and hand it to a store. The run fails in doubt after 34: "a journal may have 10000 lines and 16 MiB".
With `--lines`, 400 chains of ten limited steps with tiny values fail too.

- Promise: `docs/reference/size-limits.md`: what one step of a chain hands the next counts toward 64 MiB of input. `docs/coding/rate-limits.md`: a deploy may add a limit.
- Cause: each part's result now comes home and is journaled (`Flow::relay`, `add_result`), so it counts toward the journal's 16 MiB. Each limited step
  takes three lines, where a whole chain of one limited handler took three. Neither page nor the changelog says so.

### 3. new_signal_takes_old_id (loss)

`python/new_signal_takes_old_id.py`. New: on 6fd6bd7e the new deposit counts.

A deposit of 100 ends in `Unavailable`. Another client repeats it with the error's `signal_id`, as the error's own documentation says that any client can.
The first client then sends a **new** deposit of 100. It is answered `durable` and dropped: the balance is 100, not 200. By the code, the same befalls a released
program that does not repeat at all (say, a view showed it that the first had arrived), a schedule's trigger, and `repeats.ts`; those were not run.

- Promise: P111, a signal answered `durable` is never lost.
- Cause: for ten minutes `Repeats.id_for` gives the unanswered id to the next equal request, which it cannot tell from a repeat.

### 4. given_signal_id_is_changed (wrong)

`python/given_signal_id_is_changed.py`. New: 6fd6bd7e has no such id in the error, and always sends a given id as it is.

After `Unavailable`, a plain repeat is cut short by the caller's own timeout. The caller then sends the signal with the error's `signal_id`. The run takes it twice.

- Promise: the Python README, "counts once if it has the error's `signal_id`", and "a run takes one signal for each `signal_id`".
- Cause: once `is_repeated` is set, `id_for` turns the given id into `ID-2`. `repeats.ts` has the same line.

### 5. limited_retry_waits_whole_period (hang)

`workflows/limited_retry_waits_whole_period.py`. New: 6fd6bd7e tries again after 60 s and succeeds. So this script needs 70 s.

A step has a rate of 10,000 a day, and one use. A run with two large results (so "long") retries it without end, a second apart. After **one** refusal
no further try came while the script watched; by the code it comes in 24 hours.

- Promise: released programs keep working, and work waits only over its limit. The new line in `docs/coding/rate-limits.md` does say "tries a period apart".
- Cause: `take_provisional_refusal` now pauses for `period_of_rate`, with no cap and whatever the count. Only another run's wait ends that, and with 9,999 permits free none waits.
  A long period could instead make the refusal final, so that the next try takes its own permit.

### 6. competing_retries_fill_journal (promise)

`workflows/competing_retries_fill_journal.py`. New: on 6fd6bd7e all three runs succeed.

Three runs retry a step without end through 25 s of refusals, under a concurrency of two. One fails with a full journal. The script first fills 9,950 lines, to save time.

- Promise: P102, still in `docs/coding/workflows.md`: "a step's refusals never fill the journal". `docs/coding/rate-limits.md` and the bug's page admit the added lines, so the pages disagree.
- Cause: `stop_limited_retries_in_place` makes each holder's refusal final while any run waits, so retrying runs take turns to journal tries.

## What held

- 19 variants of a chain waiting between parts (kill, abandon, refusal, retry, timeout, `compensate`, `continue_as`), with and without a crash of all nodes: undos and reports were right.
- Three storms of 1,380 runs in all, with node kills and deploys that add and remove limits. Two upgraded from 6fd6bd7e with runs in flight, and one of those went back and forth first.
  No stuck run, unbalanced undo or leaked permit. They did not check that limits were kept.
- Odd values between parts through replays; a new workflow limit with a paused old worker and a crash.

## Leads, not run

- Neither TypeScript nor linked Rust was run.
- In both clients, the wait for one of the 64 turns is outside `patience`, and in TypeScript it ignores the `AbortSignal`.
- A try that waits in place for a period (5) may not hear of a deploy that shortens or removes the rate.
- Chains in parts through a split or a restore.
- Seen, and minor: a kill between parts omits the unsent steps from "Did not happen".

The guess behind 3 and 4 was undone, so a given id is always sent as it is. The script of 4 is not kept: its repeat with no id is a second signal, as on 6fd6bd7e.
