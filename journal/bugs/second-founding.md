# Three founders that were installed afresh began a second, empty cluster

**Mended,** by [`init`](../init.md). The date and the note that follow are gone. Wrong answer.

## How it showed

A cluster grew from three machines to six. The first three were drained, wiped, and started with the file that they had always
had. They founded a cluster, which answered 404 for a confirmed checkout and charged it again, while the true one served.

## Cause

Before a founding, the commit probe asks every node in the founders' layout, and that had only themselves. Nor would they
listen to nodes that they had not heard of.

## The first fix

They [now listen](left-behind.md). Every node of a grown cluster knocks at the coordinator's founders four times a second, for
ever, drained or not. A node whose layout comes only from a file answers no commit probe for its first 1.5 s. So if any node of the
true cluster can reach any one of the three, they learn of the growth, ask the new nodes too, and join.

Listening alone made what is left worse. A second cluster that had begun unheard took up the growth too, once it could be reached, and
its descriptors, with their higher incarnations, replaced the true ones. So a cluster is now known by the folders that the coordinator's
three founders had when it began. Its first coordinator notes them, and they go ahead of any message on a link, like
[claims](two-hosts.md). A node that has none takes the first that it hears of. Nodes with no such folder in common refuse each other, and
their logs say what to do. Neither side stops, since a folder from a cluster of long ago would then stop a sound one.

The file itself can tell, once it is old. `init-cluster` writes `first_start_by`, a week ahead. After that day a founder with no folder counts as
a [damaged disk](own-folders-away.md). One still catches up, so one wrong clock stops no first start, and two or three halt and say why. That also covers a
cluster of three machines of which none has mounted its `DIR`.

Founders that *are* heard, but had never handed the coordinator on, were [a bug of their own](founded-beside-survivors.md).

A machine that has lost only its folder can tell at any time. A founder's `up` that hears of a growth leaves `MACHINE.grown` beside the cluster file, with the cluster's id, and
that counts as the date does. A cluster that has never grown leaves none, so it can still be wiped and begun again with its file.
The note has a line for each cluster, and is [only ever added to](note-of-growth-missing.md), which our systemd unit allows.

## What that left

The three may start in that first week, or with a file that has no such day, while every later machine is off, or cut off from them. And they lack the note: they were installed
afresh, or may not write it, or were down from before the growth. Compare that with the cluster's true first start.
Each of the three has the same file, secret and certificate, nothing else on any disk, and hears only the other two. Whatever a node
does, it does in both, and in a first start it must found a cluster, since `up` with the file is all that the operator runs.

- A longer wait or an earlier date only moves the line, and the date would then stop first starts.
- A token that the first start uses up comes back with the file.
- A flag or command for the first start would tell, but the operator's interface is fixed without one.

Only the newest file differs: with it the
probe asks the later machines, and waits for them. [The guide](../../docs/operating/growing.md) asks for it on any empty folder.

## Test

`processes/membership.rs`: `founders_that_are_installed_afresh_with_their_old_file_join_the_cluster_that_has_left_them`.
Also `founders_that_have_lost_only_their_folders_…`, `a_second_cluster_that_was_begun_while_the_first_was_off_does_it_no_harm`, and
`processes/founding.rs`. What that left is shown by `tools/stories/run afresh_and_cut_off without_their_volumes`, which pass now.

## What the first fix cost

A first start from a cluster file takes 1.5 s longer, and one from a file that is over a week old needs its date moved. A grown cluster sends twelve small frames or dials a second from each node.
Its founders write one small file outside their folders, which must be deleted before a cluster with the same id is begun there again.
