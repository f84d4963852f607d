# Resets of a worker's connections barred an innocent call

**Mended.** Hang.

## How it showed

Found by an independent test that checked a record of requests. A call was open at four resets, and was then kept from its build for ten minutes as one that kills workers.

## Cause

A closed connection counted as its worker's death.

## Fix

Such a strike is taken back when a process with the same id dials again. It stays if the node closed the connection, or if the worker had been silent for 5 s, as a blocked one is.

## Test

`tools/cases/run record/resets_bar_innocent_call`, and `crates/protocol/src/workers/tests/suspects.rs`.

## Cost

None.
