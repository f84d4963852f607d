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

Two more ways were found:

- **Fields went by their names alone.** One that was skipped in one struct excused one of its name in another, which joined a different input. And a new field counted if
  the first build had skipped its namesake, which refused a retry. So the hash is now of all the keys that lead to the field. A map can have any number of those, so past 32 it is of names again, which only has more compared.
- **An upgrade added or removed `skip_serializing_if`.** The field then seemed to be one that a build lacked, and an order with a coupon joined one without. Now a field
  that one build names as skipped, and the other writes, counts with all that is in it.

## What was left

The first build left the field out without telling serde, in a `Serialize` that is written by hand. A later build then writes it always, or skips it by
`skip_field`. An id is sent again with that field filled, and joins. Call `skip_field`. The test is `also_once_a_later_build_writes_it_otherwise`.

No fix is possible. That writer made the very calls of one that lacks the field, so all that is stored is the same for both. To refuse this start is to refuse every retry that fills a field which
is really new, in every type. A struct with a flattened field does leave a mark, so [there it is refused](moved-value-joins.md).

## The second fix

The last case was a first build that left the field out in a `Serialize` written by hand, which no stored byte shows. It was thought to have no fix, since refusing that start refuses every retry that fills a new field. That is now the rule: [the same input is an equal value](../values-read-back.md). The marks in white space are gone, and so is all that the section above describes.

## Test

`features/other_bodies.rs`, and `value/tests/skipped_fields.rs`.

## Cost of the first fix

A workflow's input, or a signal, is 16 bytes longer for each field that it skips, which counts towards an input's 1 MiB. Skylark's checkouts skip none. Writing any value hashes its keys.

A start that fills a skipped field which the first build did lack gets a conflict, where it joined, if its body has changed, or the input has a flattened struct, or two fields
have one hash of 16 bits. It always did if the type had changed in nothing else. The first run never saw that field's value.

A build from before the hashes were of keys does not recognise the new ones. While it still runs, it takes a field that a newer build skipped for one that it lacked. The other way round nothing is lost.

At first that white space [counted where it should not](white-space-counts.md).
