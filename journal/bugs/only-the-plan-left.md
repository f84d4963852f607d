# A cluster whose folder had kept only its plain files began again empty

**Mended.** Wrong answer.

## How it showed

On real processes, `rm -r */*` in `DIR`, and then `up`. A copy of `DIR` that takes no subfolder leaves as little. The cluster became ready at its old addresses, with its old
tokens, and answered 404 for every confirmed checkout. With a cluster file it did so even after `first_start_by`, which counts only for a folder with no plan.

## Cause

[The marks in `had-data/`](own-folders-away.md) were the only sign that a node was not new, and they went with the data. Yet the plan was still there.

## Fix

A founder of the coordinator that finds no data also counts as a damaged disk if its plan shows that the cluster has begun. One such node catches up, and two or three halt the coordinator, without which no shard is founded.

**The argument** that no sound cluster halts. With a cluster file, a plan is confirmed only by a coordinator's word, or by a growth. On one host, `unused` goes only with the first request for work,
and clients learn the addresses only once the cluster is ready. Either follows a founding, for which all three founders had data. `unused` is now written before the plan, so no crash leaves a new plan without it.
A restore gives every node data.

## Test

`processes/disks.rs`: `nor_if_the_plan_is_all_that_is_left`, and the one after it.

## Cost

Removing `had-data/` with the data no longer begins a cluster again. Removing `DIR` does.
