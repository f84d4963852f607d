# A TypeScript handler with no schema drops a newer build's field

**Open.** Lost data.

## How it showed

Found by an independent test of suspected losses. An older build wrote a row anew from the fields that it knew, and a confirmed note was gone.

## Cause

Two histories look alike. In one, a handler reads `{ count, note }` and writes `{ count }` because it does not know of the note. In the other it does so to remove the note. The first must wait, and the second must be logged.

## What is left

All of it. Watching which fields the code reads would also stop a handler that replaces `{ state: "held", by }` with `{ state: "free" }`. Demanding a schema would break the README's first program. Give the row a schema, or spread the old row into the new.

The loss stays silent, though the design asks for a refusal or a doubt where two histories look alike. Either would fall on every schemaless handler that removes a field on purpose, even with one build deployed, and such programs follow the released guide.

Two more ideas fail on the test's own program. One is to stop only a build whose source never names the field, but that older build names and reads it. The other is to stamp each row with its writer, and stop older builds.
But builds have no order except that of their arrival, and there the older arrives last. So the cluster sees exactly what it would see of a new deploy that removes the note on purpose.

A last idea was to stop a write that omits a field which *another* build wrote, until the removal is declared. After any deploy, every stored field is another build's, so freeing a seat that was held before the deploy would wait.
Sparing the fields that this build has written too does not help a worker that has only just started.

## Why no fix is possible

The two cases below start the same two programs, byte for byte, in the same order, and send the same requests. In one, the program that starts second is an old build, and the note must stay. In the other it is the next deploy, written to remove the note as the released guide allows, and the step must end with the note gone.
Only the author's intent differs, and a schema is how that is declared.

## Test

`tools/cases/run admitted/schemaless_handler_drops_field` is expected to fail. The other history is `admitted/schemaless_handler_removes_field`, which must pass.
