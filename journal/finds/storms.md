# The core, by a record of clients' requests

Commit 6fd6bd7e. Paths are under `crates/`. Each folder's `lab.py` is an unchanged copy, and its `cases.tsv` has only the new lines.

## 1. replication/stop-of-five-closes-calls (promise)
- **Promise** (P39, P87). Contract: "a planned restart" leaves no checkout unresolved. docs/operating/growing.md: "no call is closed, even if every machine stops".
- **Trigger.** No fault. Five replicas, a leader zone, and `--stop-notice-s 0`. Every machine is stopped by a signal under load, and each ends in good order. At the next start, the leader's machine is the last one up.
  Either flushes take 200 ms, or (`--far`) they take 8 ms, the zones are 60 ms apart, and the leader gets its signal 0.2 s after the others.
- **Expected** no closed charge. **Got** 7 to 10 of about 130 checkouts failed as `payment_unresolved`.
- **Repeated** 2 of 2 in each form. If a follower is the last one up (control) there are none, in both forms. With the loopback default of a 1 s notice there were none in 5 runs, so the notice for load balancers hides it. `up` on one host gives no notice (`tidewater/src/up/supervisor.rs:225`).
- **Cause.** A stopping leader logs which calls it never made, and is content once its *own* disk has that entry (`protocol/src/replication/stopping.rs`, `has_handed_over`). Followers that lead nothing leave after 100 ms (`node/src/driver/leaving.rs`, `LINGER`), with the intents saved and the withdrawal not.
  That is enough for three replicas, whose recovery election asks every disk. Five elect without the leader, overwrite its entry, and must `resolve` the intents.
- **Fix.** A stopping follower stays until its leader has withdrawn and it has flushed that entry, within the usual 4 s. A leader of five waits until a second disk has it.

## 2. replication/stop-kills-calling-workers (promise)
- **Promise** (P39, P87). docs/operating/growing.md: "stopping its `up`" closes no call, "and a stop takes as long as its slowest call". examples/skylark/README.md: with workers "Every answer is the same as without", and a gateway that takes no connections "is tried for 20 s".
- **Trigger.** Three machines run `up --config … --workers rust` (or `mixed`). The gateway restarts, which takes 9 s. Meanwhile one machine's `up` gets SIGTERM. It does not lead `payment`.
- **Expected** every checkout confirmed. **Got** 5 or 6 of 40 failed as `payment_unresolved`, and `up` exits with 0.
- **Repeated** 3 of 3, one of them with `--mixed`. There are none with no stop (control), or with linked code and a stop of the leader (`--linked`).
- **Cause.** `tidewater/src/up/supervisor.rs:229` gives workers `GRACE`, 5 s, and then SIGKILL. It takes the end of its own nodes to mean that its workers are idle, but they hold other machines' calls. A worker's own grace is 30 s, and a node's 150.
- **Fix.** Wait for workers as for nodes, with the same second signal to cut it short.

## 3. replication/rejected-leader-closes-calls (promise)
- **Promise** (P88). docs/concepts/guarantees.md, "Closed calls": if the leader "is voted out, and is heard again within 4 s", then "None" are closed.
- **Trigger.** For one second a firewall *rejects* what passes between `payment`'s leader and its peers, with TCP resets. So that the leader is sure to hold charges, the gateway is restarting, and the old leader reaches it half a second after the others.
- **Expected** no closed charge, since the leader is heard again after 1.1 s. **Got** 16 to 21 of 40 checkouts failed as `payment_unresolved`. Without that half second it was 15 of 300, and with a sound gateway at 200 a second it was 1 (one run each).
- **Repeated** 3 of 3. If the same cut *drops* packets (control) there are none, 2 of 2.
- **Cause.** One refused dial makes a peer `Gone` (`node/src/net/links/mod.rs:358`), and an inquiry then gives up on it at once (`protocol/src/shard/effects/inquiries.rs`, `finding`). K107 is about a live process that forgets its calls. This one remembers them.
- **Fix.** Wait the 4 s unless the peer answers from a new boot. That delays the open calls of a killed leader, so the other choice is to name this case in the table.

## 4. speculation/pause_quotes_lost_work (wrong)
- **Promise** (P183, P1). docs/operating/history.md: "A history shows nothing that a crash could take back." It was an untried lead in `speculation/README.md`.
- **Trigger.** A worker's handler that `reads_outside` reads an unsaved row, and raises an exception because of it. The row is then rolled back.
- **Expected** that the history and the search wait, or say nothing of it. **Got** `paused`, with "LookupError: the directory has no ghost", in 16 answers of 16. That guest never came to exist.
- **Repeated** 3 of 3. With a `Failure` of the same words (control) no answer has them.
- **Cause.** `Unsupported` (`protocol/src/shard/workflows/unsupported.rs:19`) has no tag, and `again` and `unfit` drop the step's uses (`shard/executor/remote/replies.rs`). It is another path than `history_quotes_lost_work`, whose fix in `Refusals` would not mend it.
  By reading, so it is for any `report_refusal`, also when the unsaved value is the step's input.
- **Fix.** Send the chain's tag and those of the key's undecided writers with the refusal. Add them to the tag of any answer that shows the obstacle, and drop the obstacle if they are lost.

## 5. speculation/query_barred_on_unsaved_row (wrong)
- **Promise** (P1, P7). docs/concepts/guarantees.md: "While something is unsaved or unreachable, a reply is late or a retryable error, and never early."
- **Trigger.** An unsaved row makes a worker's query pass its time limit. The row is then rolled back.
- **Expected** a wait or a 503, and then 0. **Got** a final 500, "`back/review` keeps passing its time limit", while the row was unsaved.
- **Repeated** 3 of 3. If the row makes it fail at once (control), the query waits and gives 0.
- **Cause.** `protocol/src/shard/executor/remote/replies.rs:52` clears the uses of a `Harmful` step, and `executor/queries.rs:33` answers with that empty tag. It is close kin to `query_refused_on_unsaved_row` and `barred_for_a_lost_row`.
  But keeping the reads that fit would not mend it, since a worker that overruns has reported none, and nor would forgetting strikes at a rollback, which comes too late.
- **Fix.** Make any verdict that has no whole list of uses depend on all undecided writers of the key.

## 6. speculation/kill_rewrites_history (wrong)
- **Promise** (P1, P183). docs/concepts/guarantees.md: a reply "is never undone". docs/coding/stopping.md: "Did not happen" lists "Steps that never ran".
- **Trigger.** No fault. A run awaits a workflow that someone else started, and stops waiting, by a timeout or a cancellation. Later it is killed.
- **Expected** that the step stays as the history showed it: `failed`, with `cancelled`. **Got** `not_run`, with the kill's time, and the result lists it under "Did not happen". Only the report is wrong.
- **Repeated** 3 of 3, after a storm met it once. If the run is cancelled in place of the kill (control), the step stays.
- **Cause.** Such a wait has no journal line of its own. `protocol/src/history/reading.rs:114` ends it by its cancellation's result. `shard/workflows/kill_report.rs` (`Steps::of`) does not, so `findings` says `NotDone`, and a `Closed` line overwrites the step.
- **Fix.** Have `Steps::of` give the wait its cancellation's finding, as the reader does.

## 7. speculation/paused_run_charges_after_cancel (wrong)
- **Promise** (P127). docs/coding/stopping.md: cancelling fails "every step and child not yet begun". docs/coding/rate-limits.md: a run that waits for a permit "can be cancelled".
- **Trigger.** No fault. A Python run's limited step waits for its permit, and a bug in another task pauses the run. The permit comes. The run is cancelled (`durable`), and later resumed.
- **Expected** `cancelled` and no charge. **Got** a charge that was first sent after the cancellation, and `succeeded`.
- **Repeated** 3 of 3, after a storm met it once, with an at-most-once outside call. If the permit comes after the cancellation (control), there is no charge.
- **Cause**, by reading. That of `rust/cancelled_run_charges`, whose entry says that workers are right. The replay feeds the unrun `Permitted` line before `Cancelled` (`protocol/src/shard/workflows/replay.rs`, `feed`), so `send_leg_in_turn` passes its check.
- **Fix.** As there, and it must also cover a chain that was asked for before the pause and had only waited for its permit.

## Storms
- `record/scarce_storm.py` has a load and a checker of its own: Skylark with scarce stock, named seats and racing `PUT`s. `--forge 1` spoils a record in six ways, and the checker caught all six.
  35 storms had 957 faults, 1,469,589 requests and 305,312 checkouts, of which 19,990 were rolled back. `runs/N.out` has each one's flags and result.
- Four of them broke a rule that asks more than the manual does. In 22, 33 and 34, stopping a shard's replicas together rolled back 1 to 8 checkouts. P87 forbids that, but the manual says so only of handovers. Those were not traced.
  In 52, 45 checkouts off the lost shard were rolled back. All had named seats, which were contested, and **that rule was then eased** to leave such orders out.
- In 33 and 35 the script wrongly waited 160 s for nodes that `up` had not started, so each had only two faults.
- Unresolved payments were only counted: 583 in all, and 1.2% in run 27 (K105).
- `app/storm.py` is the earlier storm with two more faults, and its checker unchanged. Ten storms had 660 faults, 588,891 requests and 79,417 runs, of which 12,758 were rolled back. They gave finds 6 and 7, and the known `history_lacks_cancellation` and `cancelled_run_takes_signals`.
