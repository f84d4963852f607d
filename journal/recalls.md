# Killing a run by recalling its steps

## The problem

A kill ended a run at once, and told every shard afterwards. So a call could follow the kill, and the ending could only say that whole chains
were in doubt. [Leases](bugs/call-after-kill.md) narrowed that: a call needed word from its home that was under 8 s old. They took 339 lines, two
messages and a wall-clock stamp in every chain, held up any call that was 4 s late, caused three bugs of their own, and left two
tests failing. No timer can close the gap, since a process may be stopped between its last check and its write.

The outside has a fence already, `resolve`. A kill was the one path that stopped using it.

## Options

| | bytes on a checkout | a paused run | a stopped shard upstream |
|---|---|---|---|
| Keep the leases, and add a status | 4 a hop | as before | the call is held up |
| Send each open chain again, marked as a recall | the keys of all nine steps, in the home's journal | needs those keys, which released journals lack | the recall waits behind the chain, so **the call is made** when that shard returns |
| One fence for the whole run, on every shard | a second lookup at each step, and a new section in the head | works | fenced |
| **Recall each open step, from its own shard** | none | asks all shards of the step's service | fenced |

The second was the first plan. It keeps the promise, since the ending says that the call happened. But an operator who kills a stuck checkout does not
want the card charged an hour later, and two existing tests forbid just that. None of the rejected options was built.

## How it works

- The kill is a journal line with all that only the code knows: where the open steps went, and the undos. Replaying the code instead would store less, but that
  code may be why the run is killed, and a mended build would run on past a pause.
- Recalls wait until that line is durable, and are answered only from settled records. So neither needs a tag, and answers need no log: a new leader asks again.
- The fence is an ordinary dedup record with a refusal. It moves with a split, and goes with the low watermark, as any does.
- A call that is under way goes to `resolve` at once. Waiting for it would let a call that is queued behind a slow outside be made long after the kill.
- An answer implies others: a step that did not succeed has no successor. So a kill need not wait for a stopped shard that its chain cannot reach.

The model of calls is unchanged. A recall adds only refusals and `resolve`, and neither makes a call.

## Paused runs

A journal has a chain's handlers and not its keys. Adding those would cost every checkout, and help no run that the release left. So a paused run asks the first
shards of each service, and each names those split from it. Dedup records do not know their slots, and a split copies them all, so several shards may answer. The strongest answer is
the owner's, or claims less than the owner's.

Two things stay unknown, and the ending says so. A call whose leader is gone can be closed but not recorded, since `record` needs the key: the ending quotes the outside's answer.
And a child cannot be found without its id.

## What it costs

An abandoned run's call is no longer held back by a lease, so a shard that was stopped may make it as it returns. The ending lists it as one that may still happen.
A kill waits for a stopped shard that may have its step, where it used to wait for 8 s at most.

## Checks

`checks/true_kills.rs` reads each ending's words, and compares them with what ran and what reached the outside. The mutations `kill-forgets-the-fence` and `kill-trusts-an-open-call` break it.
