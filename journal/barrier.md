# The barrier, and how fates travel

**Problem.** A charge waits for eight shards and its own. One flush leaves 7 ms of the 15, so we wanted no
round through a coordinator, nor even a question and an answer. (On one host that round turned out to cost under a
millisecond. What rules it out is its load and its rollbacks.) The other services need the same fates, only
later, and with 400 shards they cannot each ask all the others.

## Who is told

| who | how it learns | cost |
|---|---|---|
| the shard with the next barrier | A chain names this *listener*. Each shard that acts owes it one notice when the entry commits. | one message for each entry and listener, whatever the number of checkouts in it |
| a barrier that was not named: after a refusal, or for a key that a stranger wrote | It asks the owners at once (`Watch`). | one more message each way, well inside the flush |
| everyone else | It asks one listener what that has heard (*hearsay*), a few times a second, about the shards that it names. | one question, or at worst one for each action, whatever the size of the cluster |
| anyone who has waited too long | It asks the owners, and all their replicas who leads. | only after trouble |

Hearsay is safe because a fate never changes, so it does not matter who repeats it.

Options that we reasoned through and did not build:

- *Every service asks every shard upstream.* At 400 shards that is 160,000 connections.
- *Fates ride on chains.* A pair of neighbours at 400 shards exchanges about 19 chains a second, and by then nearly all
  280 shards upstream have moved on. Each message would carry more than a kilobyte of fates.

The coordinator-computed cut was built and measured: see `tracking-granularity.md`.

## Cuts ride ahead of everything

Before a node sends a peer any message, it sends the standings (cuts and leaders) that it has not told that peer. A new
leader tells only the workflows' nodes and the coordinators. The workflows send their chains again, and the news clears
the way ahead of each retry. This one rule replaced three in the first design: retries that carry the cut, asking about
an older incarnation on seeing a newer one, and routes spread by the coordinator. Nothing relies on it for safety.
Only recent news travels so: see [many-instances.md](many-instances.md).

## Verdicts are logged, not fates

The first design logged fates and let each replica judge each tag. We log the leader's verdicts instead (*settle 10, 11;
discard 12*), so followers never look at a tag.

That alone brings back an old bug. Action 11 overwrites 10's key, and its tag is smaller because a point was known
durable by then. A new leader can learn fates in an order that settles 11 first. So each record names the undecided
records that it built on, and those settle first. Logging fates would not have been enough for pools anyway: a *workflow*
can drop a point from a release's tag before the seat service has heard of it, with no failover at all.

## A repeated step waits

If a step's memory is still undecided, the repeat waits for its fate and does not inherit its tag. Repeats come only
after trouble, when that memory is likely an orphan. It costs one question, and it removed the case of a memory left by a
different step at the same position in a rolled-back execution.

## A client's wait is dropped with its request

A read of a key waits for every shard in that key's tag. While one of those was stalled, each read, and each time that its
ingress sent it again, left a waiter that only the shard's return would remove, and every tick looked at them all. We found
this by reading, and staged it in `scenarios/bursts.rs`. A limit on their number would have let such reads crowd out requests
that need nothing from the stalled shard. So a leader drops a client's waiter once it is older than the request timeout,
when the ingress has already answered 503.
