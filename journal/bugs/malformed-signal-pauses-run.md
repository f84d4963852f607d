# One malformed signal pauses a worker's run

**Open.** Hang.

## How it showed

Found by [an independent test of schedules and newer Pythons](../finds/timetables.md). A signal of type `date` was sent `"31/12/2027"`. It was accepted, and the run paused.

## Cause

The node checks only a value's shape. The worker's type is stricter, and first reads the value once it is journaled.

## Fix

None yet. Two have been considered, and each would break released programs:

- **The node checks a schema's `format` and `pattern`.** A worker may accept more than those say. pydantic gives `format: date` for a field whose validator parses `31/12/2027`, and Zod's pattern leaves out a `trim` that comes before it.
- **The run skips a signal that it cannot read.** In a deploy, an older build cannot read a newer one's signal either, and the guides promise that the run then waits for that build.

A cure needs the ingress to ask a worker of the newest build before it acknowledges. That is a new request in the workers' protocol.

## Test

`tools/cases/run reports/malformed_signal_pauses_run`, `tools/cases/run reports/operators_signal_pauses_run`.
