# A resumed or restored cluster cut its retention to a week, without a word

**Mended.** Lost data.

## How it showed

A cluster was started with `--retention-hours 8760`. After `up` without the flag, or a restore, it kept outcomes for 168 hours, so
older ones expired for good, and their ids could run again.

## Cause

Every setting went back to its default at each start, and a backup held none. That is harmless for all but this one.

## Fix

The retention stays as the plan last had it, unless a flag or the cluster file gives another. A backup records it, and `restore`
puts it in the new plan, which it now writes on machines of a cluster file too.

## Test

`processes/backup.rs`: `a_retention_outlasts_a_start_without_its_flag_and_a_restore`.

## Cost

The backup's format. To go back to a week, say so.
