# In an overload, a client that has been trying for long gets in no sooner than a new one

**Open.** Broken promise.

## How it showed

It needs only a lasting overload of a workflow shard. The guarantees say that clients who have tried one id for 3 s go first. At
ten times the capacity they got in on 7% of their tries, and newcomers on 10%. Of 100 patient clients, 41 waited for over 30 s.

## What to do about it

Keep trying as `Retry-After` says: nothing is lost, and each try has the same chance. Add capacity, or limit new arrivals in front
of the cluster.

## Cause

Once a home refuses, the ingresses shed most requests for it by chance, and without looking at their ids
(`node/src/overload/shedding.rs`). So the home, which does favour seniors, has almost none to choose from. The simulator has no
such ingress.

## Fix

There is none yet. An ingress's own memory of the ids that it has shed is not enough, since clients change ingress: with three, a
senior would still be unknown on two tries in three. Only the home sees every try. So an ingress would have to hold what it is about to
shed, send the home those ids' hashes in a batch, and pass on the ones that the home calls senior. After an outage all of
them are, so that needs a bound too.

## Test

`checks/stories/run get_in_first`. Marked as expected to fail.
