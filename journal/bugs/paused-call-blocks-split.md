# A call that fitted no worker kept a split from ending

**Mended.** Hang.

## How it showed

An independent test of growth found it. `grow` exited with 3, and half of the service's keys froze for seconds, again and again. A test of backups then restored a split with such a call, and `up` waited for the split before it let a worker in.

## Cause

The call's intent is logged before a worker says that it does not fit. The split waited for it as for a call that is with the external system.

## Fix

The freeze keeps such calls from being sent, and a thaw lets them go on. At the release the parent gives them up, and tells the child which were never made. It cannot do that sooner, since an incarnation logs no second intent for a step.

## Test

`a_split_hands_an_unsent_call…` in `features/remote_steps`, `tools/cases/run workflows/paused_call_blocks_split`, `tools/cases/run operator/restored_split_waits_for_worker`.

## Cost

If that message is lost, the child closes the call by `resolve`.
