# After a move back, the certificate of the host in between was good again

**Mended.** Lost data.

## How it showed

In an [independent test](../finds/copy-fixes.md) of a fix for [new hosts under TLS](new-host-is-refused-under-tls.md). No release had it. A machine moved from A to B, and back to A.

- Every peer was given each file. B booted again, with another address for its DNS name, and ousted A.
- One peer was never given B's address, and started on a disk from B's time. It voted with B, and a confirmed checkout got 404. [That loss](old-host-after-a-move-back.md) had needed a cluster without TLS.

## Cause

B's certificate said that it had replaced A, and a peer whose file gave A accepted that. After a move back, the newest file gives A.

## Fix

The fix was undone. A peer cannot tell the two files apart, and its list of former hosts may be as old as its disk.

## Test

`replication/replaced-hosts-certificate`.

## Cost

Under TLS, a new host is again refused until its peers have the new file.
