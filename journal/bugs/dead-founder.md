# A new shard with a dead founder never started, and then no backup could be made

**Mended.** Hang.

## How it showed

A machine had died and its replicas had been rebuilt, so `status` was healthy. `grow` then added shards, and made the dead machine a
founder of two. They never started, and `grow`, `decommission`, `restart` and `backup` all failed from then on, with no hint why.

## Cause

A founding is unanimous, and the coordinator moves only shards that have had a leader.

## Fix

`grow` changes nothing if a new shard would be founded on a node that holds no replica and does not answer, and says to drain it and
leave it out. A node that is down but still a member is let through: `status` shows it, and a growth may go on while a machine restarts.
For that case, and for a death in the middle, every command that stalls names the shards that never started, and the way out, which is
to override them.

The two founders do not start the shard by themselves. To them, a shard that never began looks like one that began, took its parent's rows,
and then lost one disk and one machine. That is the operator's call here, as everywhere else.

## Test

`processes/membership.rs`: `grow_gives_no_new_shard_to_a_machine_that_has_died_and_been_replaced` and
`a_new_shard_whose_founder_has_only_just_died_is_started_as_the_command_advises`.

## Cost

`grow` may take a second longer, to ask an idle node.
