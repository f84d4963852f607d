# A killed run forgets the questions that it had not answered

**Open.** A broken promise. Nothing is lost or done twice, and no reply or refusal changes.

## How it showed

[The manual](../../docs/coding/questions.md#rules) says that a question's id with another value gets 409. In [a storm](../promise-check-14.md), a run took a question, and was killed before it answered.
Another value under that id got 409 while the run lived. After its end, both values got 200 with `unanswered`.

A question that is first asked after a killed run's end gets `unanswered` too, where the manual has `ended`. That says that the run may have acted on it, which errs on the safe side.

## Cause

Not looked for. From outside, a killed run seems to keep only the answers that its code gave, and to give one answer for all other ids.

## Test

The case `record/killed_run_forgets_questions`. `tools/cases/record/storm.py desk` meets it by chance, and then reports `once a question has acted, another value gets 409`.
