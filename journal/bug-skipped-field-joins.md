# After an upgrade, a start that differed in a field which is skipped while empty joined the first

**Partly mended.** Wrong answer.

## How it showed

An order with no coupon had succeeded. A later build added an unrelated field to the type. The same id was then sent with a coupon, and was told that it had
succeeded. Before the upgrade it got 409.

## Cause

Once a stored input is seen to come from another build, a field that it lacks does not count, as that build may not have had it. But a field with
`skip_serializing_if` is also missing where that build had it, and it was empty.

## Fix

The allowance is there so that a retry joins. The generated routes know a retry by its body. So where both bodies are known, and differ in more than their order,
such a field now counts.

## What is left

It needs a child or `Client::start`, an id that is sent with two inputs, an upgrade of the type in between, and a difference only in fields that were skipped the first time.
These starts have no body. The two values are then byte for byte those of a true retry whose field is new, so no rule on them can be right for both. Answering "unsure"
would give that retry a 503 for good. Use no `skip_serializing_if` in a workflow's input. The test is `nor_in_a_start_that_has_no_body`.

## Test

`a_new_field_does_not_hide_an_old_one_that_is_skipped_while_it_is_empty` in `features/other_bodies.rs`.

## Cost

A body that is changed, and also fills a skipped field that the first build did lack, now gets 409 where it joined.
