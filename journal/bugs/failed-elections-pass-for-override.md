# An hour of failed elections passed for an override, and the only good copy was emptied

**Mended.** Lost data.

## How it showed

One disk hung for an hour, and recovery elections failed. Then a replica came back with commits that the shard had lost. It should
have stopped and kept them, and it dropped them.

## Cause

An override was guessed from a gap of half a million terms. Each failed recovery election skips some hundreds.

## Fix

The winner of an override writes its term into the shard's members, with its first entry as leader. So the record is in the log,
the checkpoints and the register. A leader tells it to every replica that it helps or retires, and a replica gives up commits only
if its log ends before that term. If the record is lost with its leader, the replica stops instead, and a second override is needed.
A large gap still makes a trusted replica rejoin, which destroys nothing.

## Test

`scenarios/known_losses.rs`: `the_failed_elections_of_a_node_that_keeps_restarting_…`, and the hour that first showed it. `scenarios/overriding.rs` has the
replicas that do give up their history.

## Cost

The formats of the wire, the data folder and backups changed.
