# Under TLS, a machine's new host was refused until the others restarted

**Mended.** Hang.

## How it showed

The guide admitted it, and it was listed as K97. A peer let the new host in only after a restart with the new file. That restart came while one replica was away, so it stopped the shards.

## Cause

A peer held a caller's certificate to the `host` in its own cluster file.

## Fix

When `certificates` finds that a machine's last certificate was for another host, the new one also gets a name that means "this machine, in place of that host". A peer whose file gives that host accepts the name, on links and in relayed messages.

| option | verdict |
|---|---|
| Put the machine's name in every certificate | A lost host's key would stay good after every peer had the new file. |
| Keep the former address in the new certificate | Another machine may be given that address, and this one could then link as it. |
| **A digest of the machine and its former host** | Chosen. It counts only while a peer has the old file. |

## What is left

A certificate from an operator's own authority lacks the name, and so does one that is made in a folder without the machine's last. `6fd6bd7e` does not know it.
K97 also named a first host whose clock was ahead. Its successor still needs a copy of a peer's `hosts/`.

## Test

`replication/new-host-under-tls`.

## Cost

Each move adds a name to the machine's certificate for each that it had before.
