# In a stream of kills, none was answered

**Mended.** Hang. The code that caused it has since been [deleted](../recalls.md).

## How it showed

In the simulator, runs with a fresh call were killed 200 times a second on a cluster that was well. No kill was answered in 30 s, however often it was sent again.
With the effect's shard stopped, one kill in two seconds was enough. The runs did end.

## Cause

[A kill's reply waits](call-after-kill.md) for the shards that could still call. It waited for those of all the home's kills, later ones too, and there was always a later one.

## Fix

The callers are noted under the run's key, and a reply waits only for those of its own. Kills that an earlier leader left untold have no key. Every reply waits for them, but only in a leader's first 8 s.

## Test

`a_kill_does_not_wait_for_those_of_other_runs_however_many_follow`, in `crates/simulator/tests/scenarios/late_calls.rs`.

## Cost

None.
