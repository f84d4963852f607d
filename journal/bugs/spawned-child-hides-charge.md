# After a restore, nobody named a call that was listed under an ended parent

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. A spawned child charged after the backup, and took another course after the restore. It failed cleanly.

## Cause

The listed run answers for a line, and it had ended in the backup.

## Fix

The restore looks up which listed runs are still running. The descendants of the others name the lines that they have not come to: a success stands, and a failure is in doubt.

## Test

`tools/cases/run operator/spawned_child_hides_charge`.

## Cost

Such a child also names its siblings' calls. A restore with any list reads the backup once more.
