# An outside that stays dead

## The problem

A shard had room for 1,024 open calls, shared by all its effects. With 1,100 runs mailing a dead server, a payment to a
healthy bank was never made. Nor could those runs be ended: cancelling waits for steps under way, and `abandon` took only
paused runs.

## Room

Each effect has its own 1,024, and its own backlog. One limit for the shard with a reserve for each effect would keep the
number that a failover leaves in doubt at 1,024 in all, but a healthy effect would then run at the speed of its reserve.
An outside that is slow but alive [earns more](admission.md#a-slow-outside).

## Giving up

An idempotent effect may have a deadline or a number of attempts. The failure is logged as the step's outcome, so a late
copy of the step gets the same. The wait for room counts: otherwise 50,000 runs with a deadline of ten seconds would leave
1,024 at a time, over eight minutes.

Both counts live in the leader's memory. Logging them would cost an entry for each attempt and a wall clock in the intent,
and all that is lost without them is a few more repeats of a call that may be repeated.

An at-most-once effect cannot give up, because a paused node may still send a call that `resolve` has not closed. A run that
went on to undo its steps would then be wrong. That choice is the operator's.

## How long one attempt may take

Every attempt was dropped after 30 s, so an outside that answers in 35 s was called for ever and never heard. An outside now
gives its own `time_limit`. The question was what to do when it gives none.

| option | |
|---|---|
| No limit | A connection that dies silently holds its run until the leader changes. |
| A longer fixed limit | The same trap, further off. |
| Double it with each unclear answer | A few refused connections would make the next hang last for hours. |
| **A minute, or twice the longest attempt so far** | Chosen. Only attempts that were slow raise it. |

## Killing

| option | why not |
|---|---|
| Tell each service to fail the steps under way, and let the code go on. | It needs the services, the code and the undos to work, and a kill is for when one of them does not. |
| Kill the children too. | A child may have been joined by other parents, and can usually be cancelled, which undoes its steps. |
| **Log an ordinary end at the home.** | Chosen. It replaces `abandon`. |

At-most-once needs nothing new. A service forgets a step only when it logs the floor that passes its run, and from then on
refuses every copy. What is left undone is the text of the run's failure, so a retry of the kill gets the same report.

The report first had only the undos that the code knew it owed. A chain that came back after its timeout was in no list, and
its bed stayed held. The report is now drawn from the journal's chains and results, so it does not matter what the code has seen.

Services used to ask for a floor only if they remembered a step of that home. A step in a backlog has no memory, so it could
have made its first call hours after its run was killed. They now ask for those too.

A kill cannot be answered while the run has seen a result whose fate is unknown, as when all of that shard's replicas are
down. The report would be drawn from work that may yet be rolled back.
