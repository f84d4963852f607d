# After two unrelated deaths of workers, all open requests ran one by one

**Mended.** Hang.

## How it showed

By reading, as K92. Hundreds of slow handlers were late by the sum of their times.

## Cause

Whatever was open at two deaths ran alone, however long it waited for that.

## Fix

A suspect that a worker has turned away for 5 s rejoins the others. After another death it waits twice as long, so code that does kill gets its turn alone in the end. Halving the suspects at each death was weighed, and would cost more deaths in the common case of quick handlers.

## Test

`a_suspect_that_gets_no_turn_alone…`, in `crates/protocol/src/workers/tests/suspects.rs`.

## Cost

Code that kills its worker among many slow suspects takes one more death for each doubling.
