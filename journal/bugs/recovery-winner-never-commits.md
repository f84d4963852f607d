# A replica wins one recovery election after another, and commits nothing

**Open.** Hang, for as long as four faults last together. Nothing is lost.

## How it shows

A shard has five replicas. One has been dead long enough to be suspended, and a second dies. The link between the first voter and another is cut, and the third restarts with syncs of 900 ms.
The shard then has no leader for over a minute. With a quick disk it serves. The sweep of lasting faults found it, in seed 846.

The test is `three_of_five_serve_though_the_one_that_joins_a_cut_link_restarts_with_a_slow_disk`.

## What is known

The first voter has the best log, or wins the tie, so it alone stands. It wins, since grants go through a relay. It cannot commit, since entries do not. It calls the next election within a second, before the slow replica has saved
its entry. So that replica, which alone reaches both others, never regains its vote. Why a quick disk escapes has not been traced, nor whether earlier builds hang too.

## What to do

Mend the link or the disk. A fix might let the winner wait for a slow voter, or give a tie to the replica that reaches a quorum. Either changes recovery, so its model comes first.
