# One external system's outage stopped a worker's other code

**Mended.** Hang.

Found by an independent test of workers and deploys.

## How it showed

With one effect's calls queued, another effect made none. With 700 slow calls open, a workflow with no step never ran, and a query got 503.

## Cause

A connection's window and its `busy` were shared by all its code.

## Fix

`busy` to a call pauses only that effect. An effect's calls take at most four fifths of the places that other effects leave.

## Test

`tools/cases/run workers/queued-effect-stops-others`, `tools/cases/run workers/slow-effect-fills-window`.

## Cost

One effect has at most 205 calls open on a connection with the default window, in place of 256.
