# Panics in an application's code

## The problem

Three calls were guarded: running a handler, polling a workflow, and comparing two inputs. A reader then found two more places,
on real processes. An effect's input whose `Deserialize` panicked ended the task that hands out all of a node's answers, and
restarting every node did not help. A `Drop` that panicked rebooted the node when its run was killed or paused.

A search found the rest:

| the application's code | ran on |
|---|---|
| the `Drop` of a panic's payload, just outside each guard | a shard's thread |
| a workflow's future, dropped by a kill, a pause, a rollback, admission's trial run, or a leader stepping down | a shard's thread |
| a waker that a workflow polls with, woken or dropped as a result arrives | a shard's thread |
| a waker that a route polls the client with | the task that hands out answers; for counters, the main thread |
| a route, with the `Deserialize` of its body | its connection, which was closed with no answer |

## Options

| | |
|---|---|
| A guard at each of these calls | This is how the first three came about. Drops are not written anywhere, so they get missed. |
| **A type that holds the code, and guards its use, poll and drop** | Chosen. The registry, a run and a waker hold nothing else, so a new use cannot forget. |
| Never drop a workflow's future | No `Drop` could panic, but every rollback would leak. |
| Drop it while unwinding, so that polite guards keep quiet | It poisons mutexes, and helps only the guards that one catch already copes with. |
| Another process | The only cure for what [remains](#what-remains). The registry takes bytes and gives bytes or a `Failure`, so a worker can stand behind it. |

## What a panic means

[The table](../docs/reference/faulty-code.md#panics) is in the guide. The choices that were not obvious:

- **Before a call.** An effect's input is read once before its intent is logged, which is the last time that the step can simply
  fail. It costs a decoding for each call, which was not measured. Failing at the call instead, as we did, leaves a gap: after a
  failover only `resolve` may speak, and it cannot read the input either, so the run waits for ever.
- **In a call.** We cannot tell a panic before the request left from one after, so both are unclear, and go to `resolve`.
  If that keeps panicking, the run waits, and shows as paused with the panic's words. It keeps its place among the effect's
  open calls until it is mended or killed, as with a dead outside.
- **After a call.** The step used to fail like any defect, so a workflow could take a charge for a refusal, and try another card.
  The failure is now in doubt too, and says so. Pausing would keep more, but the answer is not logged, and a `record` that
  panics for good would hold its place among the open calls for good.
- **In a drop.** It is only printed. When a run is dropped depends on failovers and rollbacks, so it must not decide an outcome.

## Two panics at once

A panic that escapes a `Drop` during another's unwinding aborts the process. So none of our functions holds two of the
application's things bare. A returned value is guarded while it is encoded, and each waker by itself. We first overlooked
`join_all`, whose branches are alike: with one guard in each, the simulator aborted. Each branch is now guarded, and its result.

## What remains

- Two panics within one function or value of the application's own: a `Drop` that panics without asking
  `thread::panicking()`, beside another such `Drop` or any other panic. The branches of a combinator that is not ours are one value, and so
  are the arguments of a `join` or `race` that has not begun.
- A panic inside the panic machinery: a `Display` in `panic!`'s arguments, or the application's own hook.
- A waker that panics, if the application gives it straight to one of tokio's timers or sockets. Tokio wakes it outside any task.
- Stack overflows, endless loops, slow handlers, running out of memory, and `exit`.

Replay meets these again on the next leader, so they can take down a shard, and those that share its nodes.

## In the simulator

`features/panics` carries a *mine* through every part of the API. The seed picks where it goes off, and a mended build takes
over in the end. No run without a mine may pause or fail, no call is made twice, and a run that was charged never reports a
plain failure. The sweep fails unless every place was reached. On the code before the door the sweep aborted, and none of
the seven stories then written passed.
