# After a field was renamed with an alias, a start with any other value in it joined the first

**Mended.** Wrong answer.

## How it showed

A payment of `{"amount": 100}` had succeeded. The next build called the field `cents`, with `#[serde(alias = "amount")]`. The same id with `{"cents": 999}` was then
told that it had succeeded. So it was if the next build read the old number as a text.

## Cause

Two inputs were compared without every part that the present build would write otherwise than it had been written. That is meant for a field which the first build
lacked. A renamed field looked like one that was lost and one that was gained, and a converted value was left out although both inputs had it.

## Fix

Only two kinds of part are left out now: a new field, if none has gone, and one that the type makes anew at each reading, such as the time. If the inputs agree in all else, as
the present build reads them, the start joins. If they differ only in a converted part, or in a new field where another has gone, the first build may have dropped or changed what a true retry holds.
That is then neither a join nor a conflict: a start gets 503, and a parent a failure in doubt, as for an input that cannot be read. So this only ever turns a join into "cannot tell".

## Test

`a_field_that_is_read_under_its_former_name_does_not_let_any_sum_join` and the two after it, in `features/other_bodies.rs`.

## Cost

An input from another build is read once more. If one build both removes a field and adds another, a retry that fills the new one gets 503 and must look its run up, unless it is
the same JSON through a generated route. No format changes.
