# A sound host was refused while its peers had the old cluster file

**Mended.** Hang.

## How it showed

An [independent test of the fixes to hosts](../finds/host-fixes.md) found it refused after moving back to a former address, beside an emptied partner, and after one boot without its volume. A wiped old host ousted it through a peer with a new disk.
And folders that had been put back under the last release all stepped down at `finish-upgrade`.

## Cause

[The rules against former hosts](ousted-host-votes-again.md) took the cluster file for the truth, though it may be older than the host. Only the peers that had seen a move knew the address that was left.

## Fix

- Former addresses spread with the claims, to the new host too.
- After a refused handshake each end says which addresses its node has left. A host that has left the one in the peer's file is let in, unless that peer's disk is empty or in doubt.
- A peer whose file gives a former address dials a refused caller at the present one, so that a folder that was put back can claim again.
- Before `finish-upgrade`, such a folder renews its claim as soon as it hears of the later one. It needs no new boot, since runtime version 22 hears both anyway.

[The emptied partner](emptied-partner-refuses-new-host.md) stays open.

## Test

`replication/moving-back-is-not-let-in`, `new-host-put-back-is-locked-out`, `wiped-old-host-after-a-new-disk` and `finish-upgrade-reboots-nodes`. `tools/models/src/hosts.rs` has the first two rules.

## Cost

A link carries up to four former addresses of each node, and a node remembers no more. A host that moves back is let in at its second call, a second later.
