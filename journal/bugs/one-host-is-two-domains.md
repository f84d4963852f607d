# A host that was typed twice was two failure domains

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

One host held a majority of every shard, and nothing said so.

## Cause

A domain defaults to the machine's name, and hosts were never compared.

## Fix

Off loopback, `init-cluster` refuses a host in two domains. A cluster that exists must still start, so `up` only warns, also of a file that was [edited by hand](edited-host-is-two-domains.md).

## Test

`tools/cases/run operator/one_host_is_two_domains`.

## Cost

None.
