# A leader handed over for ever to a successor that won each election and could not serve

**Mended.** Hang.

## How it showed

In seed 1639 of the sweep of lasting faults on a cluster that has grown. A leader was to leave its shard, which had four voters. One was dead, and the link from the newcomer to the fourth was cut.
The shard changed leader four times a second for as long as that lasted, and served for 13 ms each time.

## Cause

A leader [pauses after a handover that has failed](failed-handovers.md), which it knew by its own incarnation being the last in the log. But this successor was elected, by votes that went round the cut.
It could commit nothing, yet its first entry reached the old leader, and stayed.

## Fix

A handover has also failed if no later incarnation has been proclaimed, as each is when it begins to serve. Should that news have been lost, the leader only pauses without need.

## Test

`and_although_its_successor_wins_each_election_and_cannot_serve`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

None. The move still cannot end before the link is mended or the dead voter is back, and the shard serves meanwhile.
