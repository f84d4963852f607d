# An idempotent call with one attempt was made twice in a deploy

**Partly mended.** Broken promise.

## How it showed

Found by an independent test of [the fix that caused it](answer-crosses-builds.md). The old build got the answer, but its `record` could not read a row that the new build had written. The new build called again under the same key. With no new build, the old one called again at each resend of the step.

## Cause

Only the process that got an answer may record it. A refused answer was dropped, and asking for it again did not count against `attempts`.

## Fix

If an effect limits its attempts, the leader keeps a refused answer, and offers it to the same worker again. It calls again only once there is another build or that worker has left, and counts that. With no attempt left the run is paused, and a kill reports the answer.

What is left: that pause, where `6fd6bd7e` succeeded. Two histories look alike: in one the new build reads the answer as the old one meant it, and in the other it takes a decline for a payment. So the answer cannot be passed on, and the limit forbids asking again. Failing the run in doubt would be final, while a pause ends with more `attempts`, or with a new leader, under which the count starts again.

Two ways round that were weighed later, on paper, and dropped. The old worker could run the new build's `record` only if it had that code. And the node could pass the answer on if both builds give it the same schema,
but euros and cents have the same schema, and so do a status that means "paid" and one that has come to mean "accepted". That would trade a pause for a wrong answer.

## Test

`tools/cases/run workers/unfit-record-repeats-call`, and `features/remote_steps/limited_attempts.rs`. There, `a_last_attempts_answer_is_recorded_by_a_new_build_that_reads_it_alike` is expected to fail.
`tools/cases/run workers/answer-crosses-builds` is the other history.

## Cost

The leader holds each refused answer in memory while its run is paused.
