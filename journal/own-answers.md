# Who records an answer

**Decision.** Only the process that got an external system's answer records it. Any other asks again.

## The problem

An answer is not stored, so the manual lets its type change freely. But it crossed builds in two ways: to another worker in a deploy, and to the next leader in a rolling restart.
[Declined cards were reported as paid.](bugs/answer-crosses-builds.md)

## Options

| option | |
|---|---|
| Compare the bytes that the new build would write | This was the rule for linked code. It passes euros for cents, and `{}` for `{ok: false}` in untyped code. |
| Compare manifests, or labels of builds | Two builds with equal manifests differed. A label misses imported code. |
| Pass the worker's id to the next leader, which records on that same worker | Correct, and spares a `resolve`. It needs a new message, and does nothing for linked code. |
| **Ask again** | Chosen. `resolve` and the idempotent `call` must be safe to repeat anyway. It deleted the check of bytes. |

A successor still waits while the old leader says that a call is under way, so its `resolve` closes nothing.

## What followed from it

- A draining worker gets its own records, and `bye` waits for them.
- A line goes to one worker, so it takes only that worker's records. The others stay in it for the next turn.
- A worker's strikes used to be forgotten at each answer. A `record` that kills its worker would then have been asked for and run without end, so they are kept until the record is done.
- Three tests demanded that a handover needs no `resolve`. They demand instead that it closes nothing.
