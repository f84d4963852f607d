# After a deploy, a worker's run kept the old build's views and labels

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). New code replayed a run, but its view lacked a new field, and a search by a new label missed it.

## Cause

The node discarded a replay's `publish` and `label` commands.

## Fix

Where a replay's last value differs from the journal's, the next decision carries it. So a run shows the old values until it is next activated, and what the new code no longer sets stays.

A label for which the old ones leave no room is left out, as is [a new one beside one that the code no longer sets](renamed-labels-pause-run.md). So are all changes once the journal has 1 MiB more of views and labels than the replay, lest a value that differs in every replay fill it.

## Test

`tools/cases/run reports/view_keeps_old_build`.

## Cost

Each changed value is journaled once more.
