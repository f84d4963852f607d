# A loop that tries again after a timeout, or tries a child again, gets a new idempotency key

**Open.** Wrong answer.

## How it showed

[A new user's test](../newcomer-2.md) wrote its own retries, in all three languages. Two forms sent the same call under two keys, so a gateway would charge twice:

- The step is awaited under a timeout, and awaited again when that fires. The run succeeds, and its leftovers name the first call.
- The step fails retryably in a child, and the parent starts another child. The run succeeds with no note.

A loop around the step itself kept the key, also after its attempts were used up. So did `tenacity`, a chain, and a map's retries.

## Cause

A key is passed on only from a refused call, and only within one run. [The guide](../../docs/coding/outside-calls.md#idempotent) says that any other call has a new key.

## Why it stays

- The retry leaves before the first call's result, and only a result brings the key home.
- A call is interrupted by its key, so stopping the loser would stop the retry. The loser's undo would also reverse the one shared charge.
- Holding the retry until the loser is back would change replays, and hang behind a call that cannot be interrupted.

## Test

`test_a_child_that_is_tried_again_keeps_its_calls_key`, in `sdks/python/tests/test_ordinary_code.py`. The timeout's form has none.
