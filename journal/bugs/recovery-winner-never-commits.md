# A replica won one recovery election after another, and committed nothing

**Mended.** Hang, for as long as four faults lasted together. Nothing was lost.

## How it showed

A shard has five replicas. One has been dead long enough to be suspended, and a second dies. The link between the first voter and another is cut, and the third restarts with syncs of 900 ms.
The shard then had no leader for over a minute. With a quick disk it served. The sweep of lasting faults found it, in seed 846.

## Cause

The first voter has the best log, or wins the tie, so it alone stands. It wins, since grants go through a relay. It cannot commit, since entries do not, and steps down after 300 ms.
It then called the next election at once, before the slow replica had saved the winner's entry. So that replica, which alone reaches both others, never regained its vote. A quick disk saves the entry within those 300 ms.

## The fix

A winner that has committed nothing calls no other recovery election for twice as long as the last one took. The slowest grant took one sync of the slowest disk, so that is time enough to save the entry.
The slow replica then may vote, and wins an ordinary election. An override does not wait.

Only the time at which a replica stands has changed. The models let it stand at any time, so they are as they were. Giving a tie to the replica that reaches a quorum was not tried: it would not help where the first voter's log is longer.

The tests are `three_of_five_serve_though_the_one_that_joins_a_cut_link_restarts_with_a_slow_disk`, and another with syncs from 100 ms to 3 s.
