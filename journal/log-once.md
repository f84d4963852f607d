# Logging a chain once: the rules of its recovery

**Problem.** On 80 light nodes only writes and wake-ups count, and [the floor](floor.md) halves its writes by logging a chain's steps in the group that has the barrier. The call then waits for one commit and not for eight,
and the other shards flush when it suits them. But a shard's new leader may then lack a step on which a charge has already left.

**State.** The rules below hold in [a model](../tools/models/src/log_once/mod.rs). [The protocol](log-once-protocol.md) follows them with `up --log-once`, which is off by default.

The obvious design, "a point is durable in its own log or in a carrier's", loses charged work. A tag keeps only an incarnation's highest index, so a rescued point hides a lost one below it.
Here a shard's own log still decides every fate. The carrier only promises that what it has logged will be rescued.

## Rules, for a shard S

A *line* is an intent, or an entry of a home's journal. The group that logs a line is the *carrier* of the records that came with it.

| | rule | what the model broke without it |
|--:|---|---|
| 1 | S's log holds its *lease*: the carriers that it may use. It uses one once that entry has committed, and stops as it appends the entry that retires it. | exposed work lost |
| 2 | S *stamps* a step's record for the one leased carrier that the chain expects next. No other carries it, not even the home of a chain that has failed. The record has its point, writes, escrow, outcome, tag and the actions that it built on. | lost; an orphan survives; a step acts twice |
| 3 | S stamps a record only if all that it built on in S has committed, and no discard is uncommitted. A verdict may be lost, so a rescued write comes after the last undecided write of its row or item. Lines and unstamped records are flushed at once. | the log does not replay |
| 4 | A tag has two kinds of point. A chain's own stamped points are *exact* until its next line: durable if committed or rescued. All others merge by maximum as today, and are lost past the cut, rescued or not. | lost |
| 5 | **A line stands for the records that it carries.** Their points leave its tag, and what follows inherits the line's own point. The other exact points turn ordinary, and the barrier is then the usual one. It asks their owners to flush now. | lost; an orphan survives |
| 6 | A new leader of S *fences* all earlier incarnations at every leased carrier. The carrier logs the fence, carries no such record after it, and answers once it has committed. An answer counts only for the incarnation that asked. | lost; oversold |
| 7 | A leader answers fences even while it recovers. | mutual carriers deadlock; a halt spreads |
| 8 | The leader logs each gathered record that it lacks, of every unclosed incarnation, in one entry with a *close*, which empties the lease. Until then it runs no step and logs no verdict. A leader that finds the lease empty needs no close. | lost; oversold; a record applied twice |
| 9 | The cut and its exceptions are announced when the close has committed. | a fate changes |
| 10 | A carrier keeps a record until S's log has committed it, or has closed its incarnation, or the line is an orphan. A finished call, an answered fence, or a commit index without its term is not enough. | lost |
| 11 | **A rescue ignores low watermarks.** A run can end, and its watermark pass, while only a carrier holds one of its steps. | lost |

## The home's journal

The first model had chains and intents alone. It left the home open, since rescued starts would leave holes among the runs' numbers.

| option | verdict |
|---|---|
| Stamp a start like any step. | Not modelled. It saves nothing where the home is the carrier, since the start precedes the intent in one log. In shared shards that is so whenever a workflow and its effect have one key. Elsewhere it saves one commit of two that overlap. |
| Keep the carried points in the intent's tag, let the barrier excuse them, and clear the tag once it opens. | The first model's rule. It needs a special case in the barrier and another after it, and gives a journal no way to carry. |
| **Never stamp a line, and let every line stand for what it carries.** | Taken. One rule serves intents, replies and awaited steps, and the barrier does not change. Steps after a call are stamped for the home. |

## What was checked

    cargo test --profile ci -p tidewater-models --test log_once -- --nocapture            # about seven minutes of CPU
    cargo test --profile ci -p tidewater-models --test log_once -- --ignored --nocapture

Any leader crashes at any moment, also in mid-recovery. A deposed leader goes on acting, chains are delayed without limit, and a run may be sent again while its first copy is about. Any line may be shown outside as soon as its tag allows.

| scenario | crashes | states |
|---|--:|--:|
| a start, a step, a call, a step and the reply, sent twice; with the call at the home, and elsewhere | 2 | 5,291,882; 4,751,196 |
| an awaited take and its undo, beside a rival for the seat | 3 | 6,602,514 |
| a chain that fails before its carrier, and goes on from its home | 3 | 6,711,890 |
| a chain that is sent twice; the same beside a rival | 3; 2 | 886,112; 495,425 |
| two changes of lease | 3 | 3,414,866 |
| groups that carry for each other | 3 | 9,394,615 |
| a carrier that halts for good | 3 | 4,926,193 |
| two chains that share a row and the last seat: in one order, in opposite orders, and with an inherited point | 2 | 5,762,439; 5,303,741; 3,349,252 |
| two takes of a seat whose return may be an orphan | 2 | 12,862,524 |

None broke a promise, and each of 29 flaws breaks one. Left out: Raft itself and bad disks, runs' numbers, pools of several seats, two deposed leaders at once, fates that some know before others, and time.
States that differ only in what is judged not to matter count as one. That judgement is not exact: two searches of one scenario differed by 42 states in seven million.
The model lets a leader run steps as soon as it has logged its close. The protocol waits for the commit, which is stricter.

Rules 3, 5 and 8 were changed when the protocol was written, and the counts are of today's rules. At first the stamp named every action whose verdict was uncommitted, which would have kept settled actions indexed.
The first model of the new rule also put a rescued *take* after the last undecided return, and recovery then never ended: that return was an orphan on which the take had never built. So only rows and items are ordered, since each write of one does build on the last. Counters need no order.

[The simulator](log-once-simulated.md) checks the protocol itself.

## Only argued

This was written before the protocol. [Its page](log-once-protocol.md#what-the-model-left-out) says what became of each point, and has the measured price.

- **Hidden dependencies are the main risk.** Rule 3 must cover all that a step reads: absent rows, rates, recalls, low watermarks and versions of code. Stamp plain handlers' steps only, until the simulator loses unflushed tails under rescue.
- **Reads** wait for the close, and then for their own point, which they flush at once. Inheriting from unsaved work gets about three times as common, since work stays unsaved for 28 ms and not 8.
- **Handovers and planned stops** empty the lease in the sealing entry, so that the next leader asks nobody. So should an idle shard.
- **Backups.** A recovering shard refuses to be captured. By rule 5 a step can settle while an earlier one of its run is only carried, so a backup must either wait for the owners' own logs or rescue from the captured carriers.
  Checkpoints must hold leases, fences, exceptions and carried records.
- **Splits** move only settled rows, and settling needs S's own log. Carried records and fences stay with the parent. The child starts with no lease, and carries nothing that was stamped for its parent.
- **An override of a carrier** can lose records and fences. It must start a new epoch, which leases and stamps name. A recovering S then needs its own `--accept-data-loss`, and may lose its last 30 ms, charged checkouts included.

## The price, estimated

A shard whose leader fails serves nothing until every carrier in its lease can commit, and no timeout may end that wait. A carrier that stalls alone is soon retired, so the cost is in failures that come together:
after a power cut, one carrier that stays down stops every shard that leases it. A failover takes two more flushes, about 20 ms, and with shared shards one fence for each other group.

| other scheme | why not |
|---|---|
| The carrier pushes records to S's followers. | Before the call those are the writes that we set out to save. After it the fence is still needed. |
| Carry S's whole unsaved tail, to keep prefixes. | Each chain would carry some twenty strangers' records for each step. |
| Leases that expire. | Expiry cannot tell what a silent carrier has already committed. |
| A few dedicated carriers of five replicas. | The same rules hold, and two dead machines then block nothing. It costs a second entry and a notice, and all bytes pass through a few leaders. It is the first thing to measure if the stall is too dear. |
