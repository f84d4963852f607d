# One flipped bit in a machine's list of hosts shut a sound machine out, and stopped the cluster

**Mended.** Hang.

## How it showed

m0 was stopped, and in its `hosts/node-0` the port of m1 went from 7000 to 7001. Once m0 was back, every node refused m1 as a former host.
m0 had restarted and could not be admitted without m1, so no shard had a leader again. Mending the file did not help, as m2 had saved the claim too.

## Cause

The file had no checksum, and [claims spread](two-hosts.md): the later one wins everywhere, for good.

## Fix

It has a checksum. A file that fails it, or cannot be parsed, is logged and treated as a lost one, which was always allowed: the node claims
its own address anew, and hears the rest from its peers before any message. Before, one that could not be parsed stopped the start.

A copy with [a damaged inode](unreadable-file-stops-node.md) counts as lost too.

## Test

`processes/membership.rs`: `a_flipped_bit_in_one_machines_list_of_hosts_ousts_no_other`.

## Cost

The file has a new format.
