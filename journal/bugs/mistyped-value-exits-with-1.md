# A mistyped value gives exit code 1, not 2

**Open.** Broken promise.

## How it showed

The manual gives exit code 2 for a mistake in the command. `workflows list --since yesterdy` and `schedules put --time-zone +02:00` print the right error, change nothing, and exit with 1. Release `6fd6bd7e` has the same sentence. [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

The cluster reads these values, not the command. `Remote::fetch` turns each 400, 404, 409 and 422 into `Error::Refused`, which exits with 1.

## What is left

No fix has been tried. A 400 could become an error of its own, with exit code 2. That needs a review of each route's 400 and of each caller that looks for `Error::Refused`.
Some tests expect 1 for such a mistake, as `tools/stories/stories/tokens.py` does for a mistyped workflow, and an operator's script may too.

## Test

`operator/mistyped_value_exits_with_1`.
