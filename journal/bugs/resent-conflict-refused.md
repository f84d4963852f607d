# A start with another input got 503 and not 409, if it had waited for a quarter of a second

**Mended.** Broken promise.

## How it showed

`bad-link-lossy` and `bad-link-six` of the independent check each failed on a crowded host, with two requests refused. All four were the
losers of two clients that fought over an id. Each got a 503 after 340 ms, and a 409 when it asked again.

## Cause

An ingress sends a request again after 274 ms. If the run had ended by then, the conflict [was not passed on](refused-order-acts.md),
lest the id expire and the other copy start a run. That was done for every ending, even one with seven days to go.

## Fix

A conflict with an ending is final while half the retention is left, and at least an hour. A conflict with a live run was always final,
on the same ground: no copy of a request is on its way for so long.

## Test

`a_start_that_had_to_be_sent_again_is_told_of_a_conflict_with_a_run_that_has_only_just_ended`, in `features/refusals.rs`. The story
before it still holds the other end.

## Cost

None.
