# A cluster that had never had work halted once all its data was emptied

**Withdrawn** with [`init`](../init.md): the file `unused` and its test are gone, and an emptied cluster no longer begins again by itself.

## How it showed

Five reproductions run `up` only to prepare a folder. They stop it, empty each node's `data`, and start the nodes by their commands. Since
[the guard against missing folders](own-folders-away.md), every shard then halted, although nothing had ever been saved.

## Cause

The guard asked whether a node had had data, and not whether the cluster had had anything to lose.

## Fix

`up` leaves a file `unused` in a new cluster on one host. While it is there, a node without data is new, as it was before the guard. An ingress removes it before it passes on
its first start of a workflow, or its first change of layout. All other work comes from those.

The file says the exception, so a folder that lacks it for any reason is guarded. A cluster with a cluster file never has one, since another machine could be given work unseen.
The removal is synced in the background, so that a slow disk holds up no ingress. A power cut in those milliseconds brings the file back until the next start of a workflow.

A cluster that *has* had work still halts when all its data is gone. No node can tell data that was deleted from data that is not mounted, and beginning again would answer 404
for confirmed work, and charge for it again. So the reproduction of [an earlier life](earlier-life.md), which empties every folder after 410 visits and expects a second life, is
stopped at that step. [Its story](../test-changes.md#the-story-of-a-folder-from-an-earlier-life) gets past by putting `unused` back.

## Test

`processes/disks.rs`: `a_cluster_that_has_never_had_work_begins_again_from_empty_folders_and_is_guarded_from_then_on`.

## Cost

One more file in `DIR`, and one `unlink` in a process's first request.
