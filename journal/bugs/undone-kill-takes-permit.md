# A kill that was rolled back still took the run's permits

**Mended.** Wrong answer.

## How it showed

[An independent test of the SDKs' clients](../finds/clients-under-storms.md) found three runs inside a limit of two. A run was killed while one of its results was unsaved, and the kill was rolled back with that result.
The run went on without its ticket. If it held the permit, another run got in beside it. If it was waiting, it waited for good.

## Cause

[The run that gives the permits back](killed-run-keeps-permit.md) was to start once the killed run's end was durable. It waited at the barrier as a `Then::Ask`, which is carried out whether its tag is saved or lost.

## Fix

It waits as a `Then::Forfeit`, which is dropped if its tag is lost. Nor is that given up after a request's timeout, as an `Ask` is, so a kill that takes long to be saved now gives the permits back too.

Every other `Then::Ask` holds a client's own request, which is rightly looked at again after either fate. An abandoned run's permits are taken back by probes, whose answer carries the run's tag, and the shards are told of it only once its end has settled.

## Test

`features/undone_kills.rs`, with a holder and with a waiter. The report's script is not among the cases, since its set-up depends on timing.

## Cost

None.
