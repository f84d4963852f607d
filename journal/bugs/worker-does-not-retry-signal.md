# In a Rust worker, a signal that was refused after another step was not tried again

**Mended.** Broken promise.

Found by an independent test of Rust applications.

## How it showed

`send_signal` found its receiver not started, inside `flow.retry` and after a step. Linked code tried again, and a worker failed for good.

## Cause

The worker treated the signal as it does a child.

## Fix

It goes through the same loop as a step.

## Test

`tools/cases/run rust/signal_is_not_retried`.

## Cost

A run that meets this gets the runtime's patch, which is one line in its journal.
