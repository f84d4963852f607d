# A folder from an earlier life took its shard over, with the votes of two nodes that held nothing

**Mended.** Lost data.

## How it showed

In a random siege, one node got its [folder from an earlier life](earlier-life.md), in which a shard had moved to two other nodes. In the present life one
of those had never had a replica, and the other had retired. Both voted for the stranger. Its term was the higher, so the true members were
retired, and a confirmed workflow was unknown.

## Cause

[Two empty disks](two-bad-disks.md) halt a recovery election. But a replica counted as empty only if it had no term, and a retired one keeps its term.

## Fix

A replica that has dropped its data counts as empty too, whether it was retired or overridden, and also after a restart. So each voter that a stranger names
either has commits that it lacks, or is known to have nothing. With one bad disk it changes nothing: a learner becomes a voter only once it has caught up.

## Test

`scenarios/second_lives.rs`: `a_disk_from_an_earlier_life_finds_no_voters_among_nodes_that_hold_nothing`.

## Cost

None.
