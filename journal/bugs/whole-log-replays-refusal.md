# After a restore, a paid invoice was reported as declined

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. A payment was declined before the backup and taken after it. The list had both tries. The run repeated the first key, and failed cleanly.

## Cause

A step took the first line that fitted, and any step from before the backup excused any line.

## Fix

A key names its run and its step, so a line is used up by the step that sent it. Other tries are taken in the order of their positions, and tries by runs on different homes fail the step in doubt. See [the design](../restore-accounts.md).

## Test

`tools/cases/run operator/whole_log_replays_old_refusals`.

## Cost

An optional field in each stored line, which the last release ignores.
