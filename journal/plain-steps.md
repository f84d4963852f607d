# A plain function as a step

## The problem

Making three existing functions durable took nine concepts, against four on DBOS. Each had to be declared `idempotent`, take one input, and be given a key that meant nothing. A bug after sending sent 20 mails in 15 s, and no setting slowed that.
`except Declined` did not match a step's `Declined`, since a failure had only its text.

## Options for the step

| option | for | against |
|---|---|---|
| A new kind of step in the node | Could skip the intent's flush | Intents store their kind, and each rule about takeovers, kills and restores would get a third case |
| An idempotent effect whose exception is *unclear*, with a backoff in its manifest | No line in the journal for a retry | Its pauses are in one leader's memory, a timeout or a cancellation does not end them, and the run cannot end while it is retried |
| **An idempotent effect whose exception is a retryable failure, inside the chain's `Retry`** | No new rule. The pauses are journaled timers, so a crash keeps them, and a cancellation or a lost race ends them. The key is passed on already | A run that waits between tries is listed as sleeping, and only its history shows the error |

The first guess was the second option. Reading `retry.rs` showed that the third has all that was wanted. Temporal retries without end by default, DBOS not at all, and Restate pauses in the end. We follow Temporal, since a bug after a charge must not fail the run for good.

The key is the run's id, which spreads calls over the shards as runs are spread. Arguments are an array and not an object, since TypeScript and Rust have no names for them.

That key alone was wrong for a step with an undo, as 4 of the generator's first 60 seeds showed. In `race(hold("a"), hold("b"))` the two had one key, so the loser was taken for the winner's twin, and was named and not undone.
A digest of the arguments in each SDK would pause runs when a deploy adds a field with a default. So the SDK only marks the key, and the engine takes the digest, from the journaled input.

## Options for a failure's class

Stored failures have three fields in a format without names, so a fourth would not open old folders. In memory the class is a field, and on disk it is a last variant of the kind. As a kind in memory too, it was lost wherever code writes `Failure { kind, ..self }`.
The reason became a `Box<str>`, so a `Failure`, and with it every outcome, is as large as before.

A class is sent as its name and those of its bases, so `except Declined` catches another language's `CardExpired`. Nothing is imported by name, and no constructor runs, as one would with DBOS's pickles.
JavaScript cannot list subclasses, so `instanceof` compares names there.

## A call that is given up

A run with a timeout and a fallback had its answer at 1.3 s, and ended at 31 s, when the dead provider came back.

| option | against |
|---|---|
| End the run with its chain still out | An ended run's steps are forgotten by watermark, and the restore's lists and a parent's books rely on all chains being back |
| Answer the client before the run ends | Two kinds of result, and the notes would change after they were reported |
| Send the kill's `Recall` | Its fence is an outcome that no code may see, and a cancelled run's code does see this one |
| **Mark the step's next copy as unwanted, and have its shard fail it in doubt** | The run still waits one round trip and a flush, and for a shard that is down |

The mark follows from the journal, so nothing new is stored, and a new home says it again. The copy carries the run's whole tag, and its shard waits for that. Otherwise a race that is rolled back would give the code a cancellation that nobody asked for: that is the deliberate bug `interrupt-on-an-unsaved-loss`.

Existing effects are not interrupted unless they ask, since the manual promises that a step finishes. Nor is a call that an undo or a permit depends on. To tell such a call to stop, and still wait for it, would turn a step that can be undone into one that is in doubt.

A heartbeat is only a flag, which the call's host looks at when the time limit ends. So any number of them cost one frame for each limit, and they are safe on any thread. A dead attempt is found after one to two limits, where Temporal finds it after one.
A heartbeat carries no progress, so the next attempt cannot resume from it.

## Beside DBOS

`tools/comparison/peers/python/three_steps.py` runs a workflow of three plain steps on each, by turns, 150 times, with the same delay added to every flush. Tidewater has three nodes and is asked over HTTP. DBOS 3.9 runs inside the client's process, on one PostgreSQL 15.
Each row is from one run, on three cores of a busy host (load over 110), with a build without LTO. So read the medians as a rough ratio, and the tails as little more than noise.

| flush | system | p50, ms | p90 | p99 |
|---|---|---|---|---|
| 8 ms | Tidewater | 47.2 | 54.1 | 87.1 |
| 8 ms | DBOS | 51.2 | 60.3 | 71.6 |
| none | Tidewater | 12.6 | 19.4 | 40.8 |
| none | DBOS | 7.5 | 13.0 | 25.3 |

The two are level when flushes cost something, and DBOS is faster when they do not. Tidewater's p99 was worse in both.

In the Python worker, an `async` plain step took 42.6 µs of CPU on that host. A handler's step took 40.2 µs, and 40.7 µs before this work, timed at the same moment. A plain step in TypeScript took 10.6 µs.

The three functions now take four concepts, by our own count: a service, a flow, exposing a workflow, and the server. Unlike on DBOS, a workflow still takes its `flow` as an argument.
