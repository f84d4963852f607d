# A body in another order joined, if its type made something else of that order

**Mended.** Wrong answer.

## How it showed

A type took a size as `[2, 3]` and kept it as `"2x3"`. Through the generated routes, `[3, 2]` joined that run.

## Cause

When two bodies differ only in the order of arrays, whatever one value holds and the other lacks is taken for a default, such as
the time. That holds only if the type keeps what it was sent.

## Fix

The route has both the body and the value. If some item of an array is not in the value, the body matches only the very same
JSON, and any other is compared by its value, with nothing excused.

## Test

`an_order_that_the_type_turns_into_something_else_is_not_taken_for_a_default`, on real processes.

## Cost

A start parses its value once more. A retry is a conflict if it reorders a set, *and* its type both fills in a default that
changes and rewrites or drops an array's item. The same JSON still always joins.
