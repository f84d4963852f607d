# Under TLS, a machine's new host is refused until the others restart

**Partly mended.** Hang.

## How it showed

The guide admitted it, and it was listed as K97. A peer let the new host in only after a restart with the new file. That restart came while one replica was away, so it stopped the shards. Nothing was lost.

## Cause

A peer holds a caller's certificate to the `host` in its own cluster file.

## Fix

Under TLS, a running `up` copies another machine's changed `host` from its file into the plan, and its nodes take it from there. They treat it as they would after a restart, so no rule about claims has changed.
`up` waits until the new host answers with its certificate, so that a file which is handed out early [does not cut off the old one](running-machine-takes-a-wrong-host.md).

| option | verdict |
|---|---|
| Put the machine's name in every certificate | A lost host's key would stay good after every peer had the new file. |
| Keep the former address in the new certificate | Another machine may be given that address, and this one could then link as it. |
| Add a name that means "this machine, in place of that host" | Built in `e02c11f1`, and undone. [After a move back, it let the host in between in again](replaced-hosts-certificate.md). |
| Let a running `up` take a changed `host` from its file, as it takes renewed certificates | Chosen. The file remains the only judge of a certificate. |

## What is left

A peer that keeps the old file still refuses the new host. It cannot tell that host from one that a move back has replaced, as the undone fix showed.
K97 also named a first host whose clock was ahead. Its successor still needs a copy of a peer's `hosts/`.

## Test

`replication/new-host-from-the-file`. `replication/new-host-under-tls` gives the peers no new file, and is expected to fail.

## Cost

Under TLS, `up` reads its cluster file once a second, and each node has one more thread.
