# A file of the base that could not be read failed the backup

**Mended.** Broken promise.

## How it showed

An independent test of backups found it. An inode of the base was damaged, and every later backup on that base failed.

## Cause

Only a missing file or a wrong checksum counted as damage.

## Fix

So does any refusal by the system, other than for permissions or a wrong path.

## Test

`tools/cases/run storage/unreadable_base_fails_backup`.

## Cost

None.
