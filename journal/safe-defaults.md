# Safe defaults

Building an application as a new user would, and replaying other systems' bug reports, found wrong answers that needed no crash and no unusual setting.
In each, the guide had a warning and the default was unsafe. This page says what the default is now, and what was rejected.
[The changelog](../CHANGELOG.md) has the upgrade steps, and [safe-operation](safe-operation.md) has the same for operators.

## Only the cluster gives verdicts

A proxy's own 404 or 429 was reported as "nothing has changed", and the run then charged. An ingress now marks its answers to the SDKs with the header `Tidewater-Answer`, and a client takes any other for a lost try.
A refusal also speaks only of its own try. After one that may have acted, only a conflict or a refusal that voids the request's aim is final, and anything else is `Unavailable`.

Telling the cluster's answers by the shape of their bodies was rejected: API gateways write JSON errors too, and a proxy's own 200 would still pass. The price is that a new client cannot use an old cluster.

## Code counts until it has ended

A Python thread cannot be cancelled, and TypeScript code may ignore its signal. The worker answered `unclear` at the time limit, so the node freed the call's place and made another attempt.
Six calls ran under a limit of one, and a worker reached 1,017 threads. Now the worker sends `overdue`, which only informs, and its final reply comes when the code has ended. So a late success is kept.

A permit is kept for the steps and children that were sent under it and then given up. Keeping it for every step that is still open was rejected: a permit would then be held by the unrelated steps of other branches.
A worker may list the permit's drop before the step's, so the node applies the step's first. Both changes move a release in the journal, and are behind a patch of the runtime's own.

## A retry keeps its key

A 502 with `retry=` charged twice, since each try was a step with a key of its own. A refusal now carries its call's key back to the home, and the next try of the same call takes it along.
The key travels in the failure because a retry may also be a loop in the code, which the runtime does not see as one. A call that ended in doubt lends no key. An external system that remembers refusals needs a new one, and the code asks for that in the failure.

## No real clock in a workflow

A deadline of 60 s that was taken from the real clock expired after 31, in a replay. In a workflow, Python's and TypeScript's own clocks now give the flow's time, and their generators give repeatable draws.
Raising at once was rejected, since loggers, validators and HTTP libraries read the clock. The functions for secrets do raise, since a repeatable secret is none.

A run's draws are counted in its journal, so a deploy that adds one pauses the run and changes no value that was used. A worker's run also pauses if the build that set a timer gives it another time. Another build may move a timer, as before.

Rust cannot replace `SystemTime::now`, and linked code has no label for its build. There, only Clippy's `disallowed-methods` finds the mistake.

## Functions that do not fit

`def f(customer, amount)` got a `Call` as its amount. A second parameter now gets one only if its hint or its name asks for it. JavaScript has no hints, so the SDK reads the function's source, and lets pass any name that a minifier could have made.

## Children's ids

Tuesday's batch joined Monday's children, did nothing, and succeeded. A child's id may now be left out. It is then made of the parent's id, a hash and a count, and not of the parent's run number, which a restore would change.
Joining a workflow that another run has started needs asking for. A journal that has joined one goes on waiting for it.

## Values

- **A nullable field's default is null.** Python and TypeScript traced each unknown null through every row that a step rewrote, in about 600 lines, and still lost those of a changed copy. With the rule, dropping one is harmless, and that code is gone.
- **Only a constant default is filled into a row.** A query cannot store a default, so each got a new time or id. Now the reader waits, and names the field.
  The rule is not applied to inputs, results and signals. A workflow journals what it has filled in, which gives the right answer, and demanding those fields [broke clients and stopped a refund](bugs/time-default-is-refused.md) when it was tried.
- **A row that declares no fields holds no object,** unless it says that it is unchecked. The step waits and does not fail, so that a missed upgrade step loses no work.
- **A repeated start or signal** is compared by the schema in force, as a replayed input is. So it still joins after its type has gained a default.

## What is left

- A thread that a call starts by other means than a Python pool or `tidewater::spawn_blocking` is not counted.
- In Python, a built-in function that was stored before the worker's first run, as by `default_factory=time.time`, is the real one.
- A child that the code gives a random id still [charges again after a restore](bugs/random-child-id.md).
- Rust cannot see a field's default when a type is declared. Its guide demands that a new `Option` default to `None`, and nothing checks that.
- The nodes still send [stray nulls](bugs/stray-null-stops-step.md), for the workers of earlier releases. `catalog/stray_nulls.rs` can go when those are refused.
