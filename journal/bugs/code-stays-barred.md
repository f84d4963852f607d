# Code stayed barred from its workers after its cause had gone

**Mended.** Hang.

Found by independent tests of speculation, of workers and of the Python SDK.

## How it showed

A handler passed its time limit four times, and its run paused for ten minutes. It stayed so after the row that caused it was rolled back, and after a deploy that mended a function which the handler calls.

## Cause

A bar was kept by step and by the build's label. The first says nothing of the state, and the second covers only part of the code.

## Fix

A step gets another try when a write to its slot is discarded, or it comes with another key or input. A workflow's code gets one when its run is rewound. When a worker of the barred build drains, the bar holds only for the workers that were connected when it was set. Lifting it for any new worker would not do, since a supervisor replaces each one that is killed.

## Test

`tools/cases/run speculation/barred_for_a_lost_row`, `tools/cases/run workers/fix-in-called-function-stays-barred`, `tools/cases/run python/fix_in_another_file_stays_barred`.

## Cost

Code that is still harmful harms one more worker at each such event.
