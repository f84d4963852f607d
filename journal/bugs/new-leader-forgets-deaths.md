# A new leader let code that kills workers kill four more

**Mended.** Crash.

## How it showed

By reading, as K63, and then in the simulator.

## Cause

The count of deaths was only in the memory of the leader's thread.

## Fix

A leader that has found a step, a call or a workflow's code harmful puts a note in the quarantine, which nodes already gossip. The next leader looks there before it sends that code to a worker.

A note names one build and a digest of the code's input. A step's is written only once the rows that it may have read are durable. So a rollback needs to take nothing back.
A worker that drains leaves a note too, which voids the earlier ones for its build. Notes are verdicts on made-up subjects, so no message changes, and nodes of the last release pass them on.

A record in the log was rejected: the step has logged nothing yet, and splits, rollbacks and deploys would all have to keep it true.

## Test

`a_step_that_is_known_to_kill_workers_kills_none_under_the_next_leader`, and `features/remote_steps/known_harm.rs`.

## Cost

Once the quarantine has an entry, each step, call and start for a worker takes its lock, as linked code does.

A note lasts ten minutes, after which a step is due another try anyway. A leader starts counting anew if it has no note: after that time, after all nodes have restarted, or if the finding was not yet gossiped.
So it does if the step reaches it before any worker has connected, or if [there was no room for the note](inherited-bar-is-too-wide.md).

The first four deaths stay. A death with many requests open looks the same whichever caused it, or if none did, and one death with a suspect alone may be a coincidence.
