# Making a refusal final

**Decision.** An aim is a digest of the run's execution, of how often this order has been refused, and of the layout's version.

## The problem

An order acts only with an aim, which its ingress uses only while the client waits. But an aimed copy can lie in a broken link, and [act after the next try was refused](bugs/refused-signal-acts-late.md).

## Options

| option | |
|---|---|
| A ticket that is good for one use | A run that gets many signals at once would void each one's aim with the others. A ticket for each try needs memory that anyone can fill, and a refusal must still find them. |
| A new execution number at each refusal | One client that keeps sending a bad signal would starve all the run's good ones. An id with no run has no number. |
| **Count refusals by a hash of the order** | Chosen. It takes 65,536 counters at most, and works with no run. |
| Send an ingress's own refusals to the home | A request with no valid token would then reach a shard. |
| **Tie the aim to the layout** | Chosen for those. An ingress begins to refuse what it took only when tokens or manifests change, and both are in the layout. |

A poll that finds no run voids nothing, or a client that polls fast could keep a signal with a start out for good. A plain start may act after such a poll too.

## What is left

A home may get a new layout a moment after the ingress that refuses by it, and a token that expires after an overlap does so just before the layout says it. An aimed copy that arrives within that moment still acts.
For tries whose hang-up is never heard, see [that bug](bugs/unheard-hang-up.md).
