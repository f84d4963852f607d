# A restore took a JSON array for one id, and the listed ids called outside again

**Mended.** Wrong answer.

## How it showed

The list of ids in doubt was `["ada","bob"]`, or an array of calls, as `jq -s` or an outside's export writes it. `restore` exited with 0, and `ada` was charged a second time when her
request came again. With one item on each line, all but the last were missed, for their commas.

## Cause

Any line that did not begin with a brace was taken for a bare id.

## Fix

A line that begins with a bracket is refused, with the way to mend the file.

## Test

`a_json_array_is_refused_and_not_taken_for_one_id` in `operator/backup/lists.rs`.

## Cost

An id that begins with a bracket must be listed as a JSON string.
