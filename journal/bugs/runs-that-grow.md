# Runs that were let in while they were small could grow past a node's memory

**Partly mended.** Crash.

## How it showed

By reading, and then in the simulator. Many runs start with small inputs and wait. Later each gets large results from its steps,
and goes on waiting. Each may hold 16 MiB, and nothing stopped their sum. A node that had run out could not start again.

## Cause

Starts, signals and children are [refused by memory](signal-memory.md). A result was thought to be past refusing, since its step has
happened. And it is kept twice: in its run's journal, and in the service's dedup record.

## Fix

A chain may be lost at any point, and is then sent again. So putting one off needs no new rule of safety.

- **A service** runs the handler, sees the size, and logs nothing if the result has over 1 KiB and its node's leaders remember a thirty-second of
  its memory in such results. It tells the home. Holding chains back at the home would not do: thousands of runs wake together, before any result is back.
- **An effect** sets aside, before its intent, as much as its answers have lately had. Until a leader has had one, [clear or not](first-calls-hold-up-the-rest.md), it makes only one call for each 64 MiB of its memory, and
  then four a second. Results of a fixed size are exempt, and so are those that the application declares small, as Skylark does: a slow gateway would have had its first checkouts refused.
- **A home** takes no large result once its runs have gathered two rooms, and no small one and no timer at three. With the inputs it may hold one more.
- **One run goes first** on each home, and is refused nothing until it ends or [is evicted](../sleeping-runs.md). Otherwise all would be half done, and none could make room.
  If it gets stuck, a few more go first. With no limit, each would grow and get stuck too.
- The others try again a few at a time, and twice as many whenever none was put off. They hold no place in admission meanwhile.

Setting a run's allowance aside at its start would have let in a few dozen runs. Failing the step would lose work to a passing shortage.

A first run for each service that was short, and one room more, were too much: with eight homes, eight services and values of 900 KB, nodes of 2 GiB
died once the runs began to move.

The bounds are not exact. Each new leader may choose another first. A service counts what its own node leads, and takes the shards that it follows to be alike.

## What is left

An effect whose answers have been small, or unclear, has nothing set aside for its calls, of which a thousand may be open on each shard. If they all turn large in one moment, they
take several times their room: a gigabyte for each copy with answers of 1 MiB. Have such an effect keep its answer in a row and return the key, or leave memory for a thousand answers.

An answer cannot be put off once the call is made. To drop it and ask again would lose a clear answer, which may never be given again, and to hold it unlogged would still take its memory.
So only a bound on open calls would do, for good: 32 on a node of 2 GiB, which a slow outside could not live with.

The test is `an_outsides_answers_stop_though_those_before_were_small`, in `shortage.rs`. It is marked as expected to fail.

## Test

`memory::runs_that_were_let_in_while_small_do_not_outgrow_the_memory` and `shortage`, in `crates/simulator/tests/features`, and `checks/stories/run fetch_much`.

## Cost

None while there is room, or for a service whose results have 1 KiB at most. In a shortage runs end about twenty a second on each home, or as fast as room
is made. If many get stuck in their turn, those behind them wait until others end, or an operator cancels runs or adds memory. A handler that is put off runs again.
After a change of leader, the calls of an effect that is not exempt may wait for as long as its outside takes to answer once. A chain and a replica's status have one more field each, and there is one more kind of message.
