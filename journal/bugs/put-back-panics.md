# Nodes panicked at every boot after an item was put back as the manual said

**Mended.** Crash.

## How it showed

An [independent test of storage](../finds/storage.md) put back an item whose log began before its checkpoint. Both nodes panicked with `nothing unsaved is trimmed`.

## Cause

The whole log was marked as unwritten, and the first tick trimmed it to the checkpoint.

## Fix

Only the entries after the checkpoint are written again. Reading the code showed a second fault: a checkpoint deletes the item's `log`, and could do so before the WAL had those entries. It now waits for that flush.

## Test

`tools/cases/run storage/put_back_panics`. The second fault has no test.

## Cost

None.
