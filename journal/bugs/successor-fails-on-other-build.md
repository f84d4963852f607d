# `continue_as` handed a workflow to a build that failed it for good

**Mended.** Lost data.

## How it showed

Found by an independent test of services in Python and TypeScript. A newer build had widened a balance, and 11 of 12 accounts failed on older workers with "cannot read the input".

## Cause

A successor had no build to prefer, and a worker treats an input that it cannot read as a client's mistake.

## Fix

The successor prefers its predecessor's build. If a successor's first command is a failure for a defect, the node takes that for a misfit, so it tries the other workers and then pauses. That holds for earlier SDKs too.

## Test

`tools/cases/run python/successor_fails_on_other_build`.

## Cost

None.
