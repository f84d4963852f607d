# An override began an empty cluster, although no replica that answered held anything

**Mended.** Lost data.

## How it showed

Two of three machines came up without their disks, and the third was off. Overriding the coordinator and then a shard, as `override --all` does,
succeeded, and the shard answered without its rows. The guide says that an override does nothing if no replica holds any of the shard.

## Cause

That refusal rests on the coordinator's word that the shard has begun. The coordinator's own shard was exempt, and could be overridden from empty
logs. It then knew of no shard, and let each be founded.

## Fix

An override of a coordinator that has no log is refused, and says what would follow. `--even-in-doubt` goes on, for a cluster that has never
started, or whose lost shards are to be given up. It only takes an order away.

## Test

`scenarios/second_lives.rs`: `an_override_begins_no_empty_cluster_unless_it_is_told_to`.

## Cost

A first start without one of its machines needs that flag.
