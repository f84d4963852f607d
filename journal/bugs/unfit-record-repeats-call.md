# An idempotent call with one attempt is made twice in a deploy

**Open.** Broken promise.

Found by an independent test of [the fix that caused it](answer-crosses-builds.md).

## How it showed

The old build got the answer, but its `record` could not read a row that the new build had written. The new build called again under the same key, and the run succeeded.

## Cause

Only the process that got an answer may record it, and a repeat for that reason does not count against `attempts`.

## Fix

None. Counting it would fail such runs in doubt, and passing the answer on is the worse bug that this replaced.

## Test

`tools/cases/run workers/unfit-record-repeats-call`.

## Cost

None.
