# Times that fell due together cancelled one another

**Mended.** Broken promise.

## How it showed

An independent test of workflows found it. After an outage, three of four runs were cancelled as they started.

## Cause

Any queued run cancelled the last.

## Fix

Only a trigger does, or a time that has fallen due since.

## Test

`tools/cases/run workflows/due_together_cancelled`.

The first fix missed times that fell due behind an earlier run: `tools/cases/run operator/due_together_behind_a_run`.

## Cost

None.
