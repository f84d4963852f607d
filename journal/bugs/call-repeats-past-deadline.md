# A call with one attempt was made again, past its deadline, after its record was rolled back

**Mended.** Broken promise.

Found by an independent test of speculation.

## How it showed

An idempotent call was answered, and its `record` read another run's unsaved row. That was lost, and the call was made again nine seconds after its deadline.

## Cause

The answer was discarded with its record. The leader then treated its own intent as an inherited one, with a new clock and count.

## Fix

An answer whose record rests on another shard's unsaved work is kept until that is durable, and is recorded again after a rollback.

## Test

`tools/cases/run speculation/call_repeats_past_deadline`.

## Cost

Such an answer stays in memory for about a flush, and its worker's drain waits as long.
