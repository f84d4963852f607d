# A leader whose handovers failed did nothing else

**Mended.** Hang.

## How it showed

The sweep of lasting faults found it. A leader was to leave its shard, which had four voters. The link between two of the others was cut, and the fourth had just restarted.
The shard changed leader 150 times a minute, served for 40 ms each time, and the move never ended.

## Cause

Only the old leader could gather three votes. It won each election that its handover caused, and began the next handover at once, before it had admitted the fourth voter.

## Fix

A replica that leads again with nobody having served since its handover knows that the handover failed. It serves for 2 s before it begins another, doubled
by each failure up to 32 s. That holds whatever the reason for handing over, unless its process is stopping.

The limit was first 64 s. But the pause does not end when the faults do, and a healed cluster has 60 s to catch up. In one of 1,500 seeds the sixth handover failed 2 s before the healing, and four voters stayed for 62 s.

## Test

`a_leader_that_is_to_leave_serves_although_its_handovers_fail` and `a_move_ends_within_a_minute_of_healing_however_many_handovers_have_failed`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

After a failed handover, an unwell leader stays at least 2 s longer.
