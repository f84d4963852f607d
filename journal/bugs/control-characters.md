# A client's control characters reached the operator's terminal

**Mended.** Security.

## How it showed

A transfer from an account whose name held an escape sequence failed, and `workflows list --ended` printed the sequence as it was.

## Cause

Ids were escaped, one by one. Reasons and failures, which often quote an input, were not.

## Fix

Every report and error of the operator's commands leaves through one function, which writes each control character but the end
of a line as `\u001b` and so on. That keeps `--json` valid, and covers the control characters that JSON itself lets through.

## Test

`watching::a_clients_control_characters_do_not_reach_the_operators_terminal`, in `crates/tidewater/tests/processes`.

## Cost

None.
