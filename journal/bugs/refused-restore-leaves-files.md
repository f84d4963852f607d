# A restore that was refused could leave folders, or all its data, behind

**Mended.** Broken promise.

## How it showed

The folder had a file named `nodes`, or a folder named `secret`. `restore` failed, but had made `run` and `logs`, or a whole draft. A refusal is to change nothing.

## Cause

Those names were first tried when they were needed.

## Fix

They are looked at with the rest of the folder, before anything is written.

## Test

`processes/backup.rs`: `a_restore_changes_nothing_elsewhere_and_nothing_at_all_when_it_refuses`.

## Cost

None.
