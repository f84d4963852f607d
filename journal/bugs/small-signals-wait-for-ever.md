# Two small signals hung a run with a large journal

**Mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). A parent with 13 MB of results awaited a child, whose second signal to it was refused for ever.

## Cause

[Past 12 MiB only one signal could be unread](backlog-ends-endless-run.md), whatever its size.

## Fix

The limit is on bytes: 1 MiB of them may be unread.

## Test

`tools/cases/run reports/small_signals_wait_for_ever`.

## Cost

A sum over the unread signals for each new one, in such a run only.
