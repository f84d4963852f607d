# A signal with a start was refused, or called too late, though it had been taken

**Mended.** Broken promise.

Found by independent tests of workers, workflows and the ingress.

## How it showed

Its repeat got 400 after a deploy had narrowed the input. One that ended its run was answered `ended`. Most of a burst of 4,000 got 503.

## Cause

The ingress refused the input before it looked for the run. The home answered as for a later copy, and turned admission's wait into a refusal.

## Fix

With an input that cannot be read, it goes on as a plain signal, and is refused only if there is no run. The home answers it itself, and lets it wait as a start does.

## Test

`tools/cases/run workers/repeated-with-start-is-refused`, `tools/cases/run workflows/ended_but_taken`, `tools/cases/run http/burst-refuses-with-start`.

## Cost

None.
