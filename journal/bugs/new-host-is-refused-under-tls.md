# Under TLS, a machine's new host is refused until the others restart

**Open.** Hang.

## How it showed

The guide admits it, and it was listed as K97. A peer lets the new host in only after a restart with the new file. That restart comes while one replica is away, so it stops the shards. Nothing is lost.

## Cause

A peer holds a caller's certificate to the `host` in its own cluster file.

## Fix

None yet.

| option | verdict |
|---|---|
| Put the machine's name in every certificate | A lost host's key would stay good after every peer had the new file. |
| Keep the former address in the new certificate | Another machine may be given that address, and this one could then link as it. |
| Add a name that means "this machine, in place of that host" | Built in `e02c11f1`, and undone. [After a move back, it let the host in between in again](replaced-hosts-certificate.md). |
| Let a running `up` take a changed `host` from its file, as it takes renewed certificates | Not tried. The file would remain the only judge of a certificate. |

## What is left

All of it. K97 also named a first host whose clock was ahead. Its successor still needs a copy of a peer's `hosts/`.

## Test

`replication/new-host-under-tls` is expected to fail.

## Cost

None.
