# A cluster did not restart if its files gave an address that it no longer remembered

**Mended.** Hang.

## How it showed

An [independent test of the fixes to members](../finds/member-fixes.md) gave a machine a new host under `6fd6bd7e`, or five new hosts in turn, and left the others' cluster files as they were. All was well until every machine restarted. Then both peers refused that host.

## Cause

A node [doubted its disk](old-disk-believes-old-host.md) unless its file's address was among the peer's last four. The release saved none.

## Fix

A node [saves the address that its file gave](old-host-after-a-move-back.md), however many moves follow. With a list of `6fd6bd7e`, it does so as soon as a third node vouches for the host.

## Test

`replication/unlisted-host-after-an-upgrade` and `replication/unlisted-host-after-five-moves`.

## Cost

An address for each node in the saved list. If a file already names a future host at the first start after the upgrade, an image made before that host starts does not doubt the old one.
