# Replicas whose newest log files had been deleted restarted from the older ones, and said nothing

**Mended.** Lost data.

## How it showed

With the nodes killed, the newest file in use was removed from every `flush-log/`, as by someone who makes room on a full disk. The cluster started and served.
Visit 20 had been confirmed, and the next was answered as 1. This had been [put down as an old disk](log-files-deleted.md), which no node can tell from a sound one.

## Cause

Only later flushes vouched for earlier ones, so nothing vouched for the last segment.

## Fix

When a segment's first flush has ended, an empty file beside the segments is renamed to `ended-` and that flush's number. A log that is found to end before it is
damaged: it is set aside, one such disk catches up, and two halt their shards. So is a folder that has had an old copy laid over it, if a segment was begun in between.

**The argument.** The name is written only after the flush is on disk, so no crash leaves it ahead of the log. It is removed after the mark of damage is written, and before those
numbers are used again. A folder without it is read as before. The rule only takes elections away.

The rename follows the flush by one sync of the folder, which no flush waits for. A disk that loses its power in that moment, and then that file, is still an old disk. So is one whose
last file is cut short in the middle.

## Test

`scenarios/setting_aside.rs`: `or_only_the_newest_files_of_those_logs`. With real files, `disk/folder.rs` in `crates/storage`: `the_newest_file_of_a_log_is_missed_once_…`.

## Cost

A rename and a sync of the folder for each 4 MiB of log, in the background. One more file in the data folder.
