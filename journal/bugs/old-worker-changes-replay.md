# An old TypeScript worker took another path through a run that a new one had moved on

**Mended.** Wrong answer.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. A view showed `expired`. Then a worker with the SDK of `6fd6bd7e` took the run, and returned `approved`.

## Cause

The patch `tidewater.branches` changes what the code sees, but was not journaled as required.

## Fix

It is required, so an older worker pauses the run until a newer one takes it. A new worker sends it in every replay of a journal that has it, so a later build's code need not share a promise in the same way.

## Test

`tools/cases/run workers/old-worker-changes-replay`, and "a replay has the SDK's required patch even if the code no longer shares a promise" in `workflows.test.js`.

## Cost

An older worker pauses every run with that patch, also one that it would have replayed alike.
