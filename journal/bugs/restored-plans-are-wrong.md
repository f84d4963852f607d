# Two kinds of restored folder had the wrong plan

**Mended.** Hang.

## How it showed

An independent test of backups found it. A folder that 6f4629af had restored on one host never began. A backup without shards was restored with a retention of an hour.

## Cause

That release marks every cluster on one host as confirmed. And the longest of no retentions was zero, which was raised to the least allowed.

## Fix

Such an old plan counts as restored, and a backup without shards sets no retention. It then has the default, even if the old cluster had another.

## Test

`tools/cases/run operator/old_restore_never_starts`, `tools/cases/run operator/empty_backup_cuts_retention`.

## Cost

None.
