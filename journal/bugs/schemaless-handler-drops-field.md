# A TypeScript handler with no schema drops a newer build's field

**Mended.** Lost data.

## How it showed

Found by an independent test of suspected losses. An older build wrote a row anew from the fields that it knew, and a confirmed note was gone.

## Cause

Two histories look alike. In one, a handler reads `{ count, note }` and writes `{ count }` because it does not know of the note. In the other it does so to remove the note. The first must wait, and the second must be logged.

## Fix

Only the author's intent tells them apart, so it must be declared. A row with no declared fields holds no object, in Python too, unless it says that it is unchecked. A row of numbers, strings or lists of those needs nothing.

These were rejected:

- Watching which fields the code reads would also stop a handler that replaces `{ state: "held", by }` with `{ state: "free" }`.
- Stamping each row with its writer needs an order of builds. They have only that of their arrival, and here the older arrives last.
- Stopping a write that omits a field which another build wrote would, after any deploy, stop the freeing of a seat that was held before it.

## Test

`tools/cases/run admitted/schemaless_handler_drops_field`, and `admitted/schemaless_handler_removes_field` for an unchecked row. `test_row_defaults.py` and `row-defaults.test.js` have the other forms.

## Cost

A program that stores objects with no schema must add one, or the option.
