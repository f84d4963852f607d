# A machine whose cluster file told of another growth was let in

**Mended.** Wrong answer.

## How it showed

A cluster split `checkout`, then `cart`, and then added m3, whose file had the same totals in one section. m3 was let in,
routed by other shard ids, answered 404 for 22 of 40 confirmed checkouts, and charged their retries again.

## Cause

The handshake compared layouts only if their versions were equal. A node that was sent a layout which did not extend its own
logged an error and kept the link. The converse was there too: a machine that started empty, with a file that was ahead of
the cluster, taught that growth to its peers, though no coordinator had picked it.

## Fix

A layout now holds the digest of each of its earlier versions. In a handshake, the end that is further on checks the other's
digest against that list. If it objects, it sends a hash of its proof and the objection in place of the proof. So neither end
gets a link, both logs give the reason, and no node stops, whichever belongs to the true cluster.

A layout that comes from a file is *unconfirmed* until its node has heard the coordinator. Until then the node objects to any
peer that is behind it. So the coordinator can only be heard if it has come as far, and only versions that it picked ever spread.

## Test

`links/tests/membership.rs`: `another_growth_is_refused_…` and `a_growth_that_only_a_file_tells_of_is_taught_to_nobody`.
`processes/membership.rs`: `a_new_machine_whose_file_has_the_same_totals_…` and `a_file_that_is_ahead_of_the_cluster_does_not_grow_it`.

## Cost

The handshake, the plan, backups and the coordinator's note of a growth have new formats. A machine that starts empty with a
file that is ahead of the cluster now stays out until `grow` is run.
