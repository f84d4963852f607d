# Conditional orders, recorded answers and deadlines: finds at b3293fb3

## 1. http/own-route-cannot-signal-again (hang; new, 6fd6bd7e is right)

A route of one's own works for 300 ms, calls `client.signal`, gets `NotFound`, starts the run, and signals again. No fault.
The second signal gets `Unavailable(TimedOut)` at once, and so does every repeat in that request (20 of 20), so a route that
repeats until it has a clear answer never ends. The caller gets 503 "no durable answer came in time", and the run stands without its signal.
It should be the same for any route that polls with a signal or cancellation for over 200 ms until a run exists (not run).

- **Breaks:** programs that followed 6fd6bd7e's `docs/reference/http.md` ("Routes of your own"), and `ClientError::Unavailable`'s "the same request may be sent again".
- **Cause:** `Handle::give_order` (`crates/node/src/handle.rs`, efe077c9) dates an order by the arrival of its HTTP request. Any refusal
  over 200 ms after that fences it, also one that this very request has heard. The fence should leave out the route's own refusals.
- **Script:** `http/own_route_cannot_signal_again.py`, with `http/own_route/main.rs`. `--control` leaves out the 300 ms.

## 2. workers/fast-clock-fails-calls, stop-fails-answered-calls, handover-fails-slow-calls (wrong, promise, promise; new, 6fd6bd7e is right)

Idempotent calls with a deadline, which the bank approves, fail in doubt after a *planned* change of leader: "got no clear answer in N attempts,
and gave up". Each way fails 8 of 8 runs. All succeed on 6fd6bd7e, and in the controls.

- `--clock`: the deadline is 10 minutes, and the call is a second old. Its leader gets SIGTERM, and the successor's wall clock is 15 minutes ahead.
  **Breaks P70.** `docs/concepts/guarantees.md` still says that clocks move only timers, schedules and rates, "and no other answer depends on a clock".
- `--stop`: the deadline is 6 s, and the bank answers every request in 2 s. `up` gets SIGTERM, and is started again 7 s later. No clock is wrong.
  **Breaks P64** (a restart costs only time). A full stop that outlasts the deadline fails the calls under way, though they are answered in time.
- `--slow`: the deadline is 2 s, and the first attempt takes 7 s, which normally succeeds. The leader gets SIGTERM in between. **P64** again.

**Cause:** 118b845c. `Call::inherit` (`effects/progress.rs`) subtracts the old leader's wall time from the new one's, and `take_over_call` then
asks `reason_to_give_up` before any attempt. A handover drops the answer of an idempotent call under way, so nobody ever hears it.
6fd6bd7e's `docs/coding/outside-calls.md` promised that the deadline starts again. The new page says otherwise, and `CHANGELOG.md` has no word of deadlines.

**Script:** `workers/inherited-deadline.py --clock | --stop | --slow`.

## 3. workers/unfit-record-fails-answered-call (wrong; new, 6fd6bd7e is right)

No fault, and no change of leader. Build 2 fills a new optional field of a row, is rolled back, and is deployed again 8 s later. Meanwhile build 1
makes idempotent calls with a deadline of 5 s. The bank approves each at once, but build 1's `record` would drop the field.
6fd6bd7e pauses the runs ("fits no worker"), and they succeed once build 2 is back. Now 6 of 6 fail for good with "got no clear answer in 3 attempts",
after three clear answers each. The history adds that an outcome "was lost in a failover, a rollback or a restore".

- **Breaks:** an old build waits for a value that it would change, and a paused run loses nothing (W19, P57). The reason is false too.
- **Cause:** a refused `record` drops its answer (`record_answer`), and the step's next copy goes through `take_over_call`, which since 118b845c
  counts the time spent paused against the deadline.
- **Script:** `workers/unfit-record.py --deadline`.

## 4. workers/unfit-record-repeats-call (promise, minor; new, 6fd6bd7e is right)

No fault. In a deploy with both builds connected, an effect with `attempts: 1` is called twice (12 calls for 6 runs) after a clear answer, though
neither its worker nor its leader changed. The runs succeed, and the call is idempotent.

- **Breaks:** `docs/coding/outside-calls.md`: the count of attempts starts again only with a new leader, and an answer counts as unknown only if its process or leader goes.
- **Cause:** 791b0e41 pins `record` to the worker that got the answer. When that worker refuses the row, the call is made again without a look at the count.
  6fd6bd7e gave the record to build 2.
- **Script:** `workers/unfit-record.py --attempts`.

## 5. workers/refused-step-on-busy-key (hang; new, 6fd6bd7e is right)

No fault. A worker's step reads a row that other runs change 200 times a second, and then a row whose name is over 1 KiB. 6fd6bd7e fails it in 0.3 s
with "a key of `buyers` is longer than 1024 bytes". Now 3 of 3 runs have not ended after 10 s, while some 1,900 others on that key have. They show as paused,
with "keeps finding that the state has changed while it ran". It showed three times of three with `--flush-ms 50`, and in neither of two tries with 8.

- **Breaks:** P63 (a workflow ends), and `docs/reference/size-limits.md` (a step over a limit fails like any other).
- **Cause, by reading:** af74178a. `take_reply` gives the failure a `may_have_read`, and keeps its uses. The step waits a flush for the slot's writes, and is then
  validated again, when the row has changed. A line cannot end the conflicts, since a failure from a line is `may_be_misled` and is run again outside it.
  A worker's steps have no fence, as linked ones do (`fence_of`).
- **Script:** `workers/refused-step-on-busy-key.py`. In `--control` the load goes to another key.

## Also seen

- With a deploy that changes an answer's shape, a cluster that still has nodes of 6fd6bd7e reported 202 declined cards as paid. That looks like the known
  `answer-crosses-builds` under old leaders: the same storm on new nodes alone had none.
- One `record/storm.py app --seed 77 --seconds 40` still showed the known `history_lacks_cancellation`.
- A client of HTTP/2 that stalls for 400 ms makes nodes log `WARN recv PING ack that we never sent`.
