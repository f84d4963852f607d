# A change of leader delays the suspension of a silent replica

**Open.** Broken promise. Nothing is lost.

## How it showed

In [the seventh check](../promise-check-7.md), a zone had been paused for ten seconds when one machine of another zone rebooted, with a sound disk. Shards of that machine
had no leader until the zone came back, 80 s later. The guides say that a replica is [suspended](../suspending-a-voter.md) after 5 s, and that the other two can then restart.

To see it, start three machines in three zones, with `z0` as the leader zone, under any load:

1. Kill `m0`, start it 3 s later, and wait until every shard is `caught_up`.
2. Kill `m2` at once. A few seconds later the leaders return to `m0`.
3. Restart `m1`, 8 s after killing `m2`. Shards wait for `m2`. With 14 s in place of 8, they go on.

## Cause

`SilenceWatch`, in `replication/membership/suspension.rs`, counts from when the *current leader* first found the voter unreachable. So each new leader begins the 5 s again.
In the first run the voter fell silent at 17.07 s, the coordinator's lead was handed over at 22.06 s, and the reboot came at 26.95 s.

The code does this for any change of leader, with or without zones. A leader zone makes it likelier, since every shard is handed back 5 s after that zone returns.

## Why it was not mended

Either fix changes when suspensions happen in many simulated runs, and the sweeps could not be run again in time. Followers could keep the watch too, so that a new leader knows how long the
silence has lasted. Or a leader could put off a handover that is only for placement while it is watching a voter.

## What is left

The fix, and a test in the simulator. Until then, wait for `members changed` with `suspended` in the log before a planned restart. A stall ends when the silent machine returns, or with `override`.
