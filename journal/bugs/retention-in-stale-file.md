# One machine with an old cluster file cut the retention of the shards that it led

**Mended.** Lost data.

## How it showed

In the simulator, two machines were given a long retention and the third a short one, as when its copy of the file was missed.
The shard that it led forgot an outcome at the short time, so that id could run again.

## Cause

[A leader that was given a retention](retention-on-new-machine.md) took it for the operator's latest word.

## Fix

Each node says its retention when it answers a ping. A leader logs the longest among its shard's voters. It logs a shorter one than the
shard has only if it and every other voter have been given one: a machine that was replaced, and has only the default, agrees to nothing. Until then it keeps to what is logged. So a voter that is down, or
that was missed, can only keep endings for longer.

## Test

`features/time.rs`: `one_machine_that_is_given_a_shorter_retention_than_the_others_shortens_nothing`. `nor_does_it_if_the_others_keep_to_the_default` has two such machines. The test before them shows that all together do shorten it.

## Cost

A few bytes in each answer to a ping, which changes the wire. A shorter retention takes effect only when a shard's last machine has restarted with it.
