# A new leader lets code that kills workers kill four more

**Open.** Crash.

## How it showed

By reading, as K63, and then in the simulator.

## Cause

The count of deaths is in the memory of the leader's thread.

## What is left

All of it. A mend needs a record for a step that has logged nothing yet, which splits, rollbacks and deploys would all have to keep true.

The four deaths themselves stay. A death with many requests open looks the same whichever caused it, or if none did, and one death with a suspect alone may be a coincidence.

## Test

`a_step_that_is_known_to_kill_workers_kills_none_under_the_next_leader` is expected to fail.
