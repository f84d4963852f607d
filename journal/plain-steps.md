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

## Options for a failure's class

Stored failures have three fields in a format without names, so a fourth would not open old folders. In memory the class is a field, and on disk it is a last variant of the kind. As a kind in memory too, it was lost wherever code writes `Failure { kind, ..self }`.
The reason became a `Box<str>`, so a `Failure`, and with it every outcome, is as large as before.

A class is sent as its name and those of its bases, so `except Declined` catches another language's `CardExpired`. Nothing is imported by name, and no constructor runs, as one would with DBOS's pickles.
JavaScript cannot list subclasses, so `instanceof` compares names there.
