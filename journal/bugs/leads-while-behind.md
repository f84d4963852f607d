# A machine that was still behind got its leaders back

**Mended.** It could cost speed. Nothing was lost.

## How it showed

A simulation cuts a machine off, and then narrows the links of one of its two fellows, so that it cannot catch up with that one. It was to lead nothing after 7 s.
With [compressed entries](../compressed-entries.md) it led three shards by then, while 14 still waited for it. The test had passed only because the narrow links delayed the handback:

| ms for a kilobyte on the narrow links | entries | seconds until the machine first leads |
|--:|---|--:|
| 5 | plain | 7.25 |
| 5 | compressed | 6.75 |
| 6 | compressed | 9.25 |
| 7 | compressed | 10.5 |

## Cause

The coordinator took a node to be ready once it said that it had caught up, or once it had been back for five seconds, since a replica whose shard has no leader never catches up. It never asked the leaders.

## The fix

Each thread's status now names the voters that lack what its leaders had committed a second ago, as `waiting_for` does. The coordinator hands a node no shard while a live node names it.
That ends 30 s after the node's return, so that one shard cannot keep the leaders uneven. A drain, a stop and a handover for health do not wait for it.

We first had the node itself say whether it was behind a leader that it hears. The test still failed, probably because a follower learns the commit index from the very appends that are held up.

## Test

`a_machine_that_is_back_leads_nothing_until_it_has_caught_up_with_both_its_fellows` now waits 12 s, and checks that the machine is still behind. No test waits out the 30 s.
