# A change of leader delayed the suspension of a silent replica

**Mended.** Broken promise. Nothing is lost.

## How it showed

In [the seventh check](../promise-check-7.md), a zone had been paused for ten seconds when one machine of another zone rebooted, with a sound disk. Shards of that machine
had no leader until the zone came back, 80 s later. The guides say that a replica is [suspended](../suspending-a-voter.md) after 5 s, and that the other two can then restart.

To see it, start three machines in three zones, with `z0` as the leader zone, under any load:

1. Kill `m0`, start it 3 s later, and wait until every shard is `caught_up`.
2. Kill `m2` at once. A few seconds later the leaders return to `m0`.
3. Restart `m1`, 8 s after killing `m2`. Shards wait for `m2`. With 14 s in place of 8, they go on.

## Cause

`SilenceWatch`, in `replication/membership/suspension.rs`, counted from when the *current leader* first found the voter unreachable. So each new leader begins the 5 s again.
In the first run the voter fell silent at 17.07 s, the coordinator's lead was handed over at 22.06 s, and the reboot came at 26.95 s.

The code does this for any change of leader, with or without zones. A leader zone makes it likelier, since every shard is handed back 5 s after that zone returns.

## Fix

The watch is gone. The node's own pings already know since when a peer has been unreachable, whoever leads.

That alone would take the vote from a replica whose only trouble is its link to the *new* leader: it has had no reason to report by a relay. So a leader asks after a silent voter
during the last second of the wait, and a new leader for one second. The first try of that failed, since a route is probed only once in 16 messages, and a detour in both directions took 2 s. Reports and requests for them now earn a probe at once.

## Test

`a_change_of_leader_does_not_begin_the_wait_for_a_suspension_again` and `a_voter_that_only_a_new_leader_has_long_been_unable_to_reach_keeps_its_vote`, in `scenarios/suspension.rs`.
