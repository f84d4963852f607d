# A shard that restarted just after a reinstatement waited while the former pair's link was cut

**Mended.** Hang.

## How it showed

One of 1,500 seeds of the sweep of lasting faults. A and B had [suspended](../suspending-a-voter.md) C, and then committed the entry that gave C its vote back. Both restarted within about a tenth of a second,
and C later, without that entry. From then on A could not hear B. C reached both, so the three voters had a quorum, but the shard never served. `status` showed no leader, and no node that it waited for.

C had an old disk in that run, which we first took for part of the cause. It happened with sound disks too. Nothing was lost.

## Cause

A change of members comes into force when a replica knows that it has committed. The commit index reaches the disk only with the next record, and none had followed.
So A and B came back with the reinstatement in their logs, and the pair in force.

A won the recovery election, whose messages go by a relay, and brought C up to date. But it could commit only with B, and Raft's acknowledgements took no relay.
So it never learned again that C's counted. An ordinary election needs both of the pair too, and no further recovery election is called, since all three may vote.

## Fix

A voter of a pair whose log has named a third voter for 2 s, and which hears its partner only by a relay, sends it all Raft messages by the relay too. That ends when the change commits. Only the route differs, so no safety argument does.

| other option, not built | why not |
|---|---|
| The winner of a recovery election commits a reinstatement that the grants show both of the pair to hold. | That commits an entry of an earlier term by counting, which `tools/models` would first have to show safe with a bad disk and with overrides. |
| The leader appends an empty entry after a reinstatement, which carries the commit index to the disks. | It leaves a window of one flush. |

## Test

`three_replicas_that_restart_just_after_a_reinstatement_serve_with_the_pairs_link_cut`, in `crates/simulator/tests/scenarios/suspension.rs`, with the link cut either way and both.

## Cost

Such a shard still stops for about 2 s. A `Ballot` can now hold any Raft message. With TLS it is signed, like all that replicas tell each other through a relay.
