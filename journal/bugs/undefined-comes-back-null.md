# A JavaScript output that was `undefined` arrived as null

**Mended.** Wrong answer.

## How it showed

Found by an independent test of workers. A workflow tested a handler's result with `=== undefined`, as its type told it to, and made five bookings for two seats.

## Cause

JSON has no `undefined`, and the declared type kept it.

## Fix

`undefined` is sent as a null with a tab, a space and a tab after it. Every other reader, stored digest and older node takes that for null, so it needs no new version. The node's parser trims values, so it looks for that spelling first.

An older node passes it on as plain null, and an older SDK reads it so. A workflow therefore journals each `undefined` that it reads, and a replay reads null wherever the journal has no such note.

Changing only the types was tried first. That missed code which no compiler checks, and stopped sound programs from compiling. Refusing `undefined` would fail every handler that returns nothing.

## Test

`tools/cases/run workers/undefined-comes-back-null`, and `sdks/typescript/test/readings.test.js`.

## Cost

About 25 bytes of journal for each such result, and a look for tabs in each frame. Code that tested such an output with `=== null`, against its type, must use `== null`. A field that is set to such an output is now left out. A schedule's input, and the values of `signalWithStart`, still arrive as null.
