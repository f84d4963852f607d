# One value or one run ended a whole worker

**Mended.** Crash.

## How it showed

Found by independent tests of the Python SDK and of workers. A deep tree of tagged dataclasses, or a long replay, blocked Python until its watchdog fired. A forked child's SIGTERM stopped the worker. In Node, a read or a branch that failed before it was awaited ended the process. A long answer, or `retry: false`, closed the shared connection.

## Cause

A union read its whole subtree for each member, and a replay ran in one piece. The child shared the descriptor for signals. Node ends at an unhandled rejection. The pattern for strings overflowed the stack, and `false` was sent as a policy.

## Fix

Scalars are read first. Both SDKs replay in slices of 20 ms. A child resets its signals. A workflow's unhandled rejection is logged. Strings are scanned in a loop, and no policy is null.

## Test

`tools/cases/run python/deep_union_blocks_worker`, `tools/cases/run python/long_replay_kills_worker`, `tools/cases/run python/child_process_stops_worker`, `tools/cases/run workers/new-field-kills-old-worker`, `tools/cases/run workers/branch-exception-kills-workers`, `tools/cases/run workers/large-answer-overflows-parser`, `tools/cases/run workers/retry-false-closes-connection`.

## Cost

Nothing.
