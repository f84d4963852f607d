# Acknowledged signals ended a workflow that continues after each

**Mended.** Lost data.

## How it showed

[An independent test of services](../finds/services.md) found it. While its workers were away, a run was sent 335 signals of 50 KB. When one returned, the run failed over its journal's limit, with none stored.

## Cause

Unread signals could take the journal's last byte, and each successor is charged for them again. The code's next decision then passed the limit, whatever it was.

## Fix

Once a journal is three quarters full, a run that has 1 MiB of unread signals answers further ones with 503, unless its code waits for that signal. The last quarter holds an input, a decision and a result of the largest size.

## Cost

A run cannot collect over 12 MiB of signals before it reads them. A run that needs over 4 MiB more to reach `continue_as` can still pass the limit.
Each `continue_as` still logs the whole backlog, so these 252 signals took over half a minute to drain, in a lightly optimised build on a busy host.

## Test

`tools/cases/run python/backlog_ends_endless_run`.
