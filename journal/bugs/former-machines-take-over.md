# Decommissioned machines that booted on old disks served their old state

**Partly mended.** Wrong answer.

## How it showed

An [independent test of replication](../finds/replication.md) moved a cluster to three new machines, and booted the first three from earlier images, cut off from the rest. They answered 404 for a confirmed checkout and charged again, even once the network was whole.

## Cause

Their layout was as old as their disks, so they asked only one another before they restarted. Nothing compared the two histories afterwards.

## Fix

From runtime version 23 on, each node saves the list of decommissioned nodes, and sends it ahead of any message on a link. A node that finds itself on it saves that, and boots again with no replica. Its peers drop its messages until its own list names it.

[A test of the fix](../finds/fence-fixes.md) found that the list never arrived where links were refused.

- If the layout has forked, as by `tokens create`, the list now follows the refused handshake.
- Release `6fd6bd7e` cannot read the list. So a node that finds it on a decommissioned machine dials again in runtime version 22, and sends the layout, with that version, and a claim that ousts each decommissioned node's host. The former machines then refuse each other.
- [A later test](../finds/member-fixes.md) forked the layout under that release, which then refused the one that it was sent. So that one now names the fork as its ancestor, by the digest in the old build's greeting.
- If they had also been grown, no layout of the sender's extended theirs. So the sender now fetches theirs from their ingress, and sends its next version, with the present nodes appended.

It also found that [the extra boot closed calls](decommission-closes-calls.md), and that [a new coordinator forgot the list](coordinator-forgets-a-decommission.md).

## What is left

Machines that have all forgotten the move serve until a node that knows of it reaches them. [No fix is possible](histories-that-look-alike.md) for that time.
Machines that boot with release 0.1.0 or an earlier one cannot be told, since this release has no link with them. The upgrade steps say to delete their images.

## Test

`replication/former-machines-after-the-cut` and `former-machines-with-another-layout`. `replication/former-machines-take-over` also judges the time of the cut, and is expected to fail. So is `former-machines-on-the-old-release`.

## Cost

One more kind of frame, and one more field in the saved list of hosts. The layout that an old build is sent is no true version of it. So a machine that is only drained, is started on the old release against the guide, and meets such a node must be emptied.
