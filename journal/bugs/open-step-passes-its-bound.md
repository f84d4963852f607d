# A step that is still running stops counting against a permit, or against a map's bound

**Mended.** Wrong answer.

## How it showed

[A new user's test](../newcomer-2.md) ran steps of a second under bounds of one.

| the code | ran at once |
|---|--:|
| Python: `asyncio.gather(slow(), fails())` or `asyncio.wait(…, timeout=)` inside `flow.acquire` | 3 of 3 |
| TypeScript: `Promise.all([slow(), fails()])` or `Promise.race` inside `flow.withPermit` | 3 of 3 |
| All three languages: `flow.map` of a step that passes its deadline, and whose code cannot be dropped | every item |

The bound held with `wait_for`, `flow.timeout`, `flow.race`, Rust's `try_join`, a `time_limit` in place of the deadline, and a `limit` on the step itself.

## Cause

A permit waited for the steps that were given up when its block ended, and those combinators give theirs up later. A map's part took its next item once the last was given up, and not once it had ended.

## The fix

The Python and TypeScript SDKs note the chains that code sends under a permit, and give it back only when those are over. The node cannot do that, since it does not know which of a run's branches sent a chain.
A patch of the SDK's own keeps the old rule for a run that has already given such a permit back. Children are left out, as one that needs the same permit would wait for ever.

A part whose step has a deadline interrupts no call, and waits for the attempt under way. The cost is that a deadline in a map no longer ends a call that hangs.

## Test

`test_a_permit_outlasts_the_other_step_of_a_failed_gather` and `test_a_map_keeps_its_bound_when_an_item_passes_its_deadline`, in `sdks/python/tests/test_ordinary_code.py`, and `sdks/typescript/test/permits.test.js`.
