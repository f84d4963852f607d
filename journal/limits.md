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

## A fan-out

A result's size is known only when it is back, and its service remembers it until the run is over. `join_all` over 5,000
steps of 250 KB would put 1.25 GB in one service before the home saw a byte. With 128 chains under way at most, the same
run is stopped after fewer than 250. Children have no such window, since one may be waiting for another.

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
| **Give each generation room that no earlier one can take.** | Chosen, as networks keep buffers by hop count. Generation *g* starts below 150,000 − 50,000 / *g* runs, and a cancellation below 150,000. It costs a byte in each chain. |

A workflow that multiplies without end still fills its shard, as may a crowd of late generations that all join one early
run. The shard then says so every five seconds, and `cancel` and `kill` work. A child that was put off is sent again
at growing intervals, up to about 40 s, so it may start that long after there is room.

## Not bounded

The sum over runs. Each of 50,000 runs may hold its full allowance, and admission does not yet count bytes. Nor do the
values that one step of a chain hands the next count towards their run: each is bounded, and so is the chain's length.
