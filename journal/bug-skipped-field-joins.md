# After an upgrade, a start that differed in a field which is skipped while empty joined the first

**Mended.** Wrong answer.

## How it showed

An order with no coupon had succeeded. A later build added an unrelated field to the type. The same id was then sent with a coupon, and was told that it had
succeeded. Before the upgrade it got 409.

## Cause

Once a stored input is seen to come from another build, a field that it lacks does not count, as that build may not have had it. But a field with
`skip_serializing_if` is also missing where that build had it, and it was empty.

## Fix

The allowance is there so that a retry joins. The generated routes know a retry by its body. So where both bodies are known, and differ in more than their order,
such a field now counts.

A child or `Client::start` has no body, and its JSON is byte for byte that of a true retry whose field is new. So the writer now says more. Serde tells it each field that
it skips, and a hash of each name follows the input, spelled in tabs and spaces. Every reader of JSON passes over those, and they go wherever the input goes: to another shard, an ending
or a backup. A missing field is excused only if the present build names it as skipped, and the writer neither named it nor had a flattened struct, of which serde tells nothing.
So this only ever turns a join into a conflict. A `Serialize` that is written by hand, and leaves a field out without `skip_field`, is never excused.
Should a later build replace it by one that names the field, and change the type too, the earlier build is taken at its word that it had no such field.

## Test

The three in `features/other_bodies.rs`, and `a_field_that_an_earlier_build_skipped_counts_and_one_that_it_lacked_does_not` in `value/meaning/tests.rs`.

## Cost

A workflow's input, or a signal, is 16 bytes longer for each name that it skips. Skylark's checkouts skip none.

A start that fills a skipped field which the first build did lack gets a conflict, where it joined, if its body has changed, or the input has a flattened struct, or two names
have one hash of 16 bits. It always did if the type had changed in nothing else. The first run never saw that field's value.

Names are matched without their paths, so the same holds if the first build skipped a field of that name in another struct. And a step that is given such an input unchanged now has it
journaled again, since the two differ in that white space.
