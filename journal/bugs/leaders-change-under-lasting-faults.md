# Under lasting faults, a shard's leader can step down again and again

**Open.** Hang. Nothing is lost: once all faults are mended, both seeds pass every checker, the audit and the final reading of tables and runs. Mending only one fault was not tried.

## How it showed

Two of the 1,500 seeds of the sweeps with faults that are never mended ended with "a shard does not settle".

| seed | the shard | what happens |
|---|---|---|
| 451 of `NeverMended<Reshaped>` | Three voters, of which two have disks that take 0.67 and 0.82 s. The third's link to a node outside the shard is cut one way. | For 150 s, each leader of shard 2 is deposed after 0.4 to 11 s, and the next takes about 2 to 3 s to serve. All three lead in turn, and the slow ones too. Ten other shards keep changing leaders as well. |
| 431 of `NeverMended<Moving>` | Four voters, in the middle of a move. One has a hung disk, and the link between two others is cut. A node outside the shard has a slow disk. | The fourth leads shard 1, steps down and wins again, at spans that double up to 32 s. The move does not end. The same node does so in shard 2, and the coordinator's shard keeps adding and dropping the slow node as a voter. |

## Cause

Not found, and the two may differ. In the second, the leader seems to be the one that is to leave, and no other voter can gather a majority. The checker may then be wrong to demand an end, since it takes the hung disk's vote for possible.

Both passed before [copies stopped yielding to a restarted voter](copy-yields-to-a-restarted-voter.md), which moved the seeds. Neither shard installs a copy in the last 100 s of its trouble, so we guess that both faults were there already. The traces do not prove it: in 431, shard 1 installs one at 61.1 s, just as its trouble begins.
Whether the last release has them was not tried.

## Test

The sweeps `a_cluster_that_has_grown_does_with_lasting_faults_too` and `a_shard_that_is_always_on_the_move_does_with_overrides_and_with_lasting_faults` expect just this violation of those seeds, from any shard and for any cause. Only CI's 1,500 seeds reach them.
The next change to the protocol will move the seeds. So script both in `crates/simulator/tests/scenarios` first.
