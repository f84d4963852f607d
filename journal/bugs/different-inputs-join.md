# Different inputs were taken for the same, so a payment was made twice, or reported and never made

**Mended.** Wrong answer.

## How it showed

- "Bob pays Ada" joined the run of "Ada pays Bob", as a start or as a child, and was told that it had succeeded.
- Once the items of a list had gained a field, any list joined any other.
- If any crate turned on `serde_json`'s `arbitrary_precision`, `(12.5, 1)` equalled `(12.5, 2)`.
- An upgrade that swapped two batches sent one twice, if they held many sets or came after a run's first 4 MiB. An
  idempotency key missed the same orders.
- The simulator's checkers ignored the order of every array, and so could see none of this.

## Cause

JSON does not tell a list from a set. A start therefore ignored all order. A replay asked the type about one array at a time,
within a budget, and took the rest for sets. Both guessed "the same" when they did not know. The parser found a number's digits
by counting the numbers that a visitor had been shown, and the feature hides some from visitors.

## Fix

An order now counts unless the type has been seen to lose it.

A serializer of our own (`value/outline.rs`) notes which arrays are tuples, and which *place* in the type wrote each of the
others. A type has few places, however large its value. All are asked about at once (`value/meaning/sets.rs`):

1. One item of each array is given twice. A place that gives both back is a list. For most values that one read is all.
2. The remaining places are given their arrays reversed, and then as they are, until each has either changed an order, and is a
   set, or kept the order of 64 members. That tells a `HashSet` from a list that drops or refuses repeats.

A hash set keeps one more member in place with a chance of under two in three, so it passes for a list less than once in 10^11
times. That would be a conflict or a pause, and never a wrong join. Types' names decide nothing: a set that is written through a
`Vec`, or inside serde's buffer, is known by what it does.

Across builds, a start leaves out just the paths whose contents the present build would write otherwise, and compares the rest.
A body has two digests. If they agree in order, it joins. If they agree only apart from order, the values are compared without
the defaults, such as the time, that neither body held. The parser reads the text itself, so no feature changes what it sees.

The checkers compare inputs through the application's types. Skylark sorts a list of seats before it starts a checkout, so
`[14, 15]` still joins `[15, 14]`.

Two inputs that differ only in a field that one of two builds lacks still join: that is what lets a type gain one.

An input that the present build cannot read at all may be one request with another, so a conflict could have its client pay
twice, and a join could tell it of another's success. At first it joined. Now, unless the two are the same JSON, a start
gets a 503 that says why, and a parent a failure in doubt.

## Test

`careless::inputs` in the simulator's `features`, also with `--features serde_json/arbitrary_precision`; `value/meaning/tests.rs`;
and `the_checkers_tell_a_list_in_another_order_from_a_set_in_another_order`, which the earlier checkers fail.
For unreadable inputs, `an_input_that_the_next_build_cannot_read_is_neither_joined_nor_a_conflict`.

## Cost

Digests and idempotency keys have other values, and a start keeps 8 more bytes: the wire, the disk and backups have new
versions. A route that makes a list from a `HashMap` must now sort it, or a retry is a conflict. Equal bytes, the usual case, are
not read at all. A build that cannot read an id's input answers other starts of it with 503 for as long as the id is kept.
