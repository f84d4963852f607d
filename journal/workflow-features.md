# Timers, signals, children and the rest

**Problem.** Workflows could only run chains. Each thing added had to survive rollback, failover and replay, and the
checkout, which uses none of it, was not to pay for it.

## Decisions

- **One kind of journal line for all that is not a step.** A time, a random number, a timer firing, a signal and a
  cancellation are each an action of the run, with its tag. Rollback and replay needed nothing new. A timer has no table: it
  follows from the journal. The price is that a `sleep` takes two lines, one for the time and one for the waking.
- **A child is a chain of one step.** The simple way was to wait at the barrier and then start it as a client would, which
  costs a flush going in and one coming out. As a step it inherits resending, rewinding and tags. What is new is that a
  start can be discarded, so nobody but the step that made it may learn of a child until its start is decided.
- **Cancellation is an error at the next wait.** Dropping the workflow's future and running its undos was the first idea.
  For the checkout that would release the seats of a chain that goes on to charge the card.
- **A patch is recorded in the action that first asks about it**, so `patched` does not wait. Results alone could not show
  that a step still under way had been swapped for another, so each action that sends chains also logs a digest of them.
  That is 6 bytes, and an ending's age is 1 to 4. Cutting an ending's input digest from 16 bytes to 8 pays for both until a
  shard is four and a half hours old; after that a run costs 1 or 2 bytes more. That digest proved [too weak](upgrades.md).
- **Retention goes by the shard's own age**, added up from its leaders' monotonic clocks. By the wall clock, one machine set
  a year ahead would forget every ending, and a repeated checkout would be charged again. Finding old endings is a slow pass
  over the store, because an index by time would cost a second row for each run. Monotonic clocks [jump too](retention.md).
- **A tick no longer looks at every run.** One that outlasts the first resend moves to an agenda. Sleepers still cost
  memory, room in each checkpoint, and a place in the exceptions of each floor, so the limit of 50,000 live runs stays.
- **Timed runs are marked by their serial number**, so no message carries a flag for the timeline.

## Cost to the checkout

Two release builds ran side by side, each a cluster with one shard for each service at 6,000 checkouts a second. The figures
are µs of node CPU for a checkout, over 7 s, in four trials.

| | before | after |
|---|---|---|
| the features | 929, 839, 628, 615 | 949, 826, 630, 588 |
| the timeline | 562, 636, 591, 470 | 564, 630, 591, 476 |

No difference shows. But the host's load average was 40 to 55 on 32 cores and pairs differ by up to 4.5%, so this could not
have shown one of 2%. It was not measured at saturation.

## What the simulator found

The first 100 seeds passed at once, and longer sweeps did not:

- Runs that never ended were the simulator's doing: its jumps of the monotonic clock moved the wall clock too. It showed a
  real limit, though. A deadline read from a clock an hour fast is an hour late under the next leader.
- A child's home that had missed a cut answered each retry with the same orphan, and the parent counted 5 rollbacks for 3
  undone actions. Whoever refuses a result now tells its sender the cut.
- Two "leaked" holds were workflows that began after the audit had collected the endings. It now waits for children, and for
  delayed messages.

The last sweep of 20,000 seeds discarded 9,776 children's starts, and undid 17,444 timers, 5,184 signals and 2,966
cancellations. It found no wrong answer. In one seed a shard with four voters held ballots for ever.

Eight bugs were planted to try the 100 seeds that always run. Six broke a promise, and one made the test hang. Letting
clients see an undecided child went unnoticed, and now has a story of its own.
