# One malformed signal pauses a worker's run

**Partly mended.** Hang.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A signal of type `date` was sent `"31/12/2027"`. It was accepted, and the run paused.

## Cause

The node checks only a value's shape. The worker's type is stricter, and first reads the value once it is journaled.

## Fix

The ingress asks a worker before it acknowledges. Each SDK gives a service the handler `tidewater.check-signal`, if one of its signals has a type that may be stricter than its schema. The ingress runs that as a query, and answers 400 if the worker says why it cannot read the value.
So the protocol has no new message, and older nodes and workers take part in nothing. A worker judges only if its schema is the one in force, and refuses no unknown field, since a newer build may read those.

Two other cures were rejected, since each would break released programs:

- **The node checks a schema's `format` and `pattern`.** A worker may accept more than those say. pydantic gives `format: date` for a field whose validator parses `31/12/2027`, and Zod's pattern leaves out a `trim` that comes before it.
- **The run skips a signal that it cannot read.** In a deploy, an older build cannot read a newer one's signal either, and the guides promise that the run then waits for that build.

## What is left

A signal that no worker has judged is taken, and still pauses its run. That is so while no worker is connected, or none answers within 2 s. Answering 503 then would stop all sound signals too, which `6fd6bd7e` takes with no worker.
Nor does a worker judge if its schema is not the one in force, as an old worker's may be in a deploy, or if a Python type [raises something other than a refusal](signal-check-lacks-context.md).
A signal from another workflow is not checked, and in TypeScript neither is one whose schema is a bare number.

## Test

`tools/cases/run reports/signal_is_checked_by_worker reports/zod_signal_is_checked_by_worker`, `test_signal_check.py`, `signal-check.test.js` and `a_worker_refuses_only_a_signal…`.
`reports/unchecked_signal_pauses_run` is expected to fail. `reports/malformed_signal_pauses_run` and `reports/operators_signal_pauses_run` pass if the worker answers in time.

## Cost

Such a signal takes a query more, which waits for a flush, and up to 2 s if the workers are stuck or have no room. The SDKs' clients ask twice, and so wait up to 4 s. While a deploy loosens a validator and leaves its schema as it is, an older worker may still refuse a value.
The handler is listed with the service's own.
