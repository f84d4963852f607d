# Crashes can fail more than one checkout in a hundred as `payment_unresolved`

**Open.** Broken promise.

## How it showed

Skylark's interface allows node faults to close 1% of a run's payments. It takes a short run, a slow flush or frequent faults to
pass that. Of 36 runs with random faults, the seven that did all had about one a second: 189 of 11,354, for one. Nobody is charged
for such a checkout, and it holds nothing.

## What to do about it

Have the client order again under a new id. More shards of `payment`, and a quicker flush, make each crash cost less.

## Cause

A charge is logged as an intent before it is sent. If its leader falls silent, or all three replicas die, nobody can say whether
the last flush's intents were sent. They are closed, since a second call could charge twice. So each such fault costs at least
that shard's rate times a flush, however short the run ([doubt.md](doubt.md)).

## Fix

None is known for a gateway that may be called only once. The share can be made smaller, but enough faults pass any fixed one.

## Test

`checks/stories/run one_payment_in_a_hundred`. Marked as expected to fail.
