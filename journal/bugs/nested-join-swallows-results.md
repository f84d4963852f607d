# A join inside a join swallowed signals and hid holds

**Mended.** Lost data.

Found by an independent test of Rust applications.

## How it showed

`join(join(a, b), c)` timed out. Two acknowledged signals were neither read later nor listed. With holds in their place, or with a `retry` as a side, the rooms stayed held and nothing named them. A boxed wait did the same.

## Cause

A join held only the results of sides that were a chain or a wait and nothing more. The runtime's own `join`, `race`, `timeout` and `retry` counted as the workflow's code.

## Fix

All of the flow's futures are known by their types' names, also in `Box::pin`. A result goes to the nearest join that it reaches through those alone, and a join that is done hands its results on in the same way. An `async` block or a `dyn Future` is opaque. If such a side is done and its join is dropped, its steps are named, and the signals that it took after its last step are listed as unread.

## Test

`tools/cases/run rust/nested_join`, `tools/cases/run rust/boxed_join_swallows_signals`, `tools/cases/run rust/joined_retry_hides_hold`, `features/opaque_sides.rs` and the generator.

## Cost

An opaque side that stores a signal's value and also returns something has that signal listed, though it was read. A run that meets this gets the runtime's patch, which is one line in its journal.
