# Replicas whose log files had been deleted restarted from their tables, and said nothing

**Mended.** Lost data.

## How it showed

With the cluster stopped, the numbered files in every `flush-log/` were removed, as by someone who makes room on a full disk. It started, and was `ok`.
Visit 60 had been confirmed, and the next was answered as 32.

## Cause

The [mark](damaged-log-cut-silently.md) shows the loss of the log's folder, and the stamps show damage within it. A sound mark beside no segments passed for a log that
had never been written.

## Fix

A replica's last record is never trimmed. So one that has a checkpoint and no record has lost its log, and counts as damaged. One such replica
catches up, and two halt their shard. That also covers old segments that were removed before their time: each replica then either has no
record, or one that does not meet its rows.

Only a restore leaves a checkpoint with no log, and its head is told by its term. A snapshot can reach the store before the first record does, but
that replica has no vote yet, and loses the mark when it gets one. The rule only takes elections away.

Removing just the newest files was [a bug of its own](newest-log-files-deleted.md).

## Test

`scenarios/setting_aside.rs`: `a_shard_waits_if_its_replicas_have_lost_the_logs_that_follow_their_rows`.

## Cost

None.
