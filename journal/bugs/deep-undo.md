# A request of 200 bytes was acknowledged and never ended

**Mended.** Broken promise.

## How it showed

A workflow put its client's JSON in a pair, for an undo. With a body 100 levels deep, the run paused for good, and its step stayed done.

## Cause

A client could send a value as deep as any value may be. One more level could not be encoded, and `flow.undo_with` has no way to
fail, so it pauses the run.

## Fix

A workflow's input or a signal may be 64 levels deep, both over HTTP (400) and through `Client`. That leaves the code 36 levels of
its own. Sizes had such room already: a body has 64 KiB, and an input 1 MiB.

## Test

`a_workflow_can_wrap_the_deepest_input_that_a_client_can_send`, in the simulator's `features`.

## Cost

Requests between 65 and 100 levels deep are refused.
