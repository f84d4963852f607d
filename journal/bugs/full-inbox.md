# A full inbox kept out the signal that its run was waiting for

**Mended.** Hang.

## How it showed

With 1,000 unread signals of one name, the signal of another name that the run waited for got 503 for ever.

## Cause

The bound counted all names together, and only the run that it blocked could make room.

## Fix

A signal gets in if the code waits for its name and none of that name is unread. That adds at most one for each name.

## Test

`a_full_inbox_does_not_keep_out_the_signal_that_the_run_waits_for`.

## Cost

None.
