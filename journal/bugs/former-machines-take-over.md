# Decommissioned machines that booted on old disks served their old state

**Partly mended.** Wrong answer.

## How it showed

An [independent test of replication](../finds/replication.md) moved a cluster to three new machines, and booted the first three from earlier images, cut off from the rest. They answered 404 for a confirmed checkout and charged again, even once the network was whole.

## Cause

Their layout was as old as their disks, so they asked only one another before they restarted. Nothing compared the two histories afterwards.

## Fix

From runtime version 23 on, each node saves the list of decommissioned nodes, and sends it ahead of any message on a link. A node that finds itself on it saves that, and boots again with no replica. Its peers drop its messages until its own list names it.

## What is left

One more kind of frame, and one more field in the saved list of hosts. A decommissioned node boots once more.

## Test

Machines that have all forgotten the move still serve until a node that knows of it reaches them. [A test of the fix](../finds/fence-fixes.md) found four more bugs, which are open:

- Images that also hold release `6fd6bd7e` go on serving. Their links are refused, so the list never arrives.
- So do former machines whose layout has forked meanwhile, as by `tokens create`.
- New with the fix: the extra boot drops the outside calls that the node has under way, so a `decommission` can close calls.
- New with the fix: a coordinator that begins again on empty disks gives replicas to a decommissioned node that is up, and waits for it for ever.

## Cost

`tools/cases/run replication/former-machines-take-over`, which also judges the time of the cut. The script's `--after-the-cut` judges only the part that is mended.
