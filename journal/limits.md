# Limits on a run

## The problem

Only a step's writes and output were bounded. A workflow that gathered 102 results of a megabyte and returned them made
one log entry larger than any frame. It could never be replicated, it was on the leader's disk, and so its shard stopped
for good. The same hole was open for every input, for failure texts, and for the journal as a whole.

## What happens at a limit

| option | why not |
|---|---|
| The step fails, and the code decides. | Right for one oversized result, and kept for that. For a full journal every later step must fail at once too, without an await, so `loop { _ = flow.call(..).await }` would hold the shard's thread for ever. |
| The run pauses, as it did for a timer past 10,000 lines. | It keeps what it holds until an operator comes, who can then only end it without its undos. |
| Large values go in pieces, or beside the log. | It moves the limit. Replay and checkpoints still carry every byte. |
| **The code is dropped, the undos run, and the run fails.** | Chosen. Dropping a future is already what a race does to its loser, so undos and children need no new rule. |

The count is kept beside the code (`application/limits.rs`), from what the code asks for and is given. So it needs no line
in the journal, and a replay stops at the same place.

The first idea was to drop the code at once. That loses the undo in `flow.call(..).await?; flow.undo_with(..)` for every
step that is under way, so the code now sees its chains come back first. If those alone bring the journal to twice its
limit it is dropped regardless, and later results are journaled without their values.

Children were left out of this at first, so one that had succeeded before its cancellation came kept its booking, and the parent never
named its undo. They are now cancelled at the breach, and the code sees their answers too.

## What is counted

At first only what reached the journal or left the run was counted, and a reader found four ways round that.

| what got through | now |
|---|---|
| A cancelled wait fails at once and leaves no line, so a loop over it held the thread for ever. | Every wait that `Flow` offers begins at one gate, which counts it. A run has 200,000. |
| After a breach, timers went on being granted for as long as one chain was out, to twenty times the journal's limit. | After a breach nothing passes that gate. |
| What one step hands the next stays in a dedup record, and 500 chains of them took 12 GB. | The chain adds these bytes up, and its result journals the sum, which counts as input. Each step counts as a wait, which bounds the records' number. |
| A wide join yields by waking itself, and nobody heard. A nest of them stopped part of the way. | The code is polled until it is quiet, and each further poll counts as a wait. |

Making a cancelled wait an error only once would have mended the first case, but not a loop over an empty join, an input
that cannot be encoded, or `compensate`. Code that loops without awaiting `Flow` cannot be stopped from its own thread at all.

## Slices

A new leader replayed every run before its thread did anything else: 6 s for 800 runs of 9,000 lines. A rollback did the same,
and so did a crowd of signals or results, each for a run with much to do.

| option | why, or why not |
|---|---|
| Time each turn. | The protocol has no clock within a turn, and a seed would not repeat. |
| Replay in slices, and take no work until the end. | The thread's other shards go on, but this one is away for as long as before. |
| **Count the work in a turn, and replay a run when it is needed or there is room.** | Chosen. A leader whose slice is spent holds work as it does when its entry is full. Resending draws on the same slice. |

Each leader has its own slice, so a busy one takes nothing from its neighbours' share. A run whose end is in the log is never put
off, since its journal goes when that end settles. `features/turns.rs` has the workflows count their own waits in each turn, and
one sweep of seeds runs with slices of 1 to 100 units. The cost on an ordinary checkout has not been measured.

A second reader then found these, each now a story in `features/turns.rs`.

| what got through | now |
|---|---|
| A leader's queues had a fixed order, with replay last. Four runs that always had something to do kept an older one from ever being replayed. | The queue that uses up the room goes last the next time. |
| The same runs kept every timer from ringing, since a request for the time or a random number counted as the earliest alarm. | Timers go first. They have a limit in each tick, so they cannot starve the others. |
| A signal woke every wait for its name. Replaying a ballot of 1,000 took 501,500 polls in one piece. | The waits are woken one by one until the signal is taken: 2,000 polls. Waking only the first would lose a signal to a wait that the code has set aside. |
| A run's own input took no places, so a shard let in 50,000 of 1 MiB. | It counts like what the run has sent. |

One more is in `value/meaning/tests.rs`. An input's digest shared its probes among the parts that held something, and gave each blank
part a full share too. A grid of 2,000 rows of zeros was read 2,003 times, in one turn, and again by each new leader. Blank parts now divide one share.

## A fan-out

A result's size is known only when it is back, and its service remembers it until the run is over. `join_all` over 5,000
steps of 250 KB would put 1.25 GB in one service before the home saw a byte. With 128 steps under way at most, the same
run is stopped after fewer than 250. The window counted chains at first, which let a hundred times as much be out. Children have no such window, since one may be waiting for another.

## Entries and queues

An entry takes no new work past 256 KiB, but what a barrier released, and outside answers, went in regardless: a thousand
answers of a megabyte in one turn made one entry. They now wait for the next. The queues of work that waits in a leader
hold 64 MiB as well as 50,000 messages, and a page of a listing ends at 64 KiB.

## Children at the limit of live runs

Children could start until a shard held 100,000 runs, and were dropped in silence after that, to be sent again. A hundred
jobs of a thousand tasks filled it, each task then waited for a child, and nothing could end. A cancellation first starts
its child, so that was dropped too.

| option | why, or why not |
|---|---|
| Fail the child. | The outcome would depend on the load. And a refusal needs a record, or a late copy starts a child whose parent was told that it failed. |
| Always let a parent have one child. | It never sticks, but a deep nest multiplies the limit by its depth. |
| Give each generation room that no earlier one can take. | Chosen at first, as networks keep buffers by hop count. But the room shrinks with the depth, and a job that had handed on to 255 successors had none left for its tasks' children. |
| **The same by tiers, which a child climbs only if its parent's is full.** | Chosen. Tier *t* starts below 150,000 − 50,000 / *t* runs, and a cancellation below 150,000. An awaited child is never below its parent, so the highest tier in use can always go on. A spawned one takes the lowest that has room. It costs a byte in each chain. |

A workflow that multiplies without end still fills its shard, as may one that is still crowded after 200 tiers, or a crowd of
high tiers that all join one run of a low one. The shard then says so every five seconds, and `cancel` and `kill` work. A child that was put off is sent again
at growing intervals, up to about 40 s, so it may start that long after there is room.

## Not bounded

- **The sum over runs, once they have begun.** A shard counts a run once more for each 32 KiB, and so refuses clients from about 1.5 GiB on.
  But runs that are in may each still grow to their allowance, and children are let in by number: by size, parents that had grown would
  wait for ever. Dedup records could go once their chain's result is settled, which needs a low watermark within a run.
- **One run's replay is not cut in two.** Its waits and lines are bounded, but not what its own code does between them. Chains that wait
  their turn are all woken each time that the window opens, so a join over tens of thousands takes long to reach its limit.
- **Comparing and digesting values takes nothing from a slice,** nor does admission's trial run. Each is bounded, but a value of 1 MiB may be read dozens of times.
- **A run that is paused, or waits to be replayed, counts as small,** whatever its journal holds.
- **Some passes over all of a shard's runs are still in one piece:** listing them in a new leader, looking for chains through a shard
  that has failed over, answering for the low watermark, and a checkpoint. They run no workflow's code and decode no journal.
