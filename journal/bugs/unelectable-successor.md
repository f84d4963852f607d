# A leaving leader always chose a successor that could not be elected

**Mended.** Hang.

## How it showed

The sweep of lasting faults in a grown cluster found it, in seed 447. A leader was to leave its shard, which had four voters. The newcomer could reach the leader, but neither
of the other two. The shard served, but seven handovers in a row failed, and the move did not end while the links were cut.

## Cause

A leaving leader handed over to the last voter that kept up with it, which is the newcomer. Keeping up shows only that the link to the leader is well, and a successor needs three votes of four.
The old leader won each election that followed, [paused](failed-handovers.md), and made the same choice. Either of the other two voters would have won.

## Fix

Each failed handover moves the choice on to the next voter that keeps up. The first choice is the same as before.

Choosing by health was the other option. But the leader does not know which links between its followers are cut, and a failed handover is evidence whatever its cause.

## Test

`a_leaving_leader_tries_another_successor_when_the_first_cannot_be_elected`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

Such a move still pays for one failed handover and its pause of 2 s. If the newcomer is the preferred leader and failed only by chance, the lead reaches it by one more handover.
