# Receipts took quadratic time

**Mended.** Hang.

## How it showed

[An independent test](../finds/twin-fixes-2.md) found it. A Python run took 9,000 steps in task groups of 20. Its worker needed 12.4 s of processor time for each replay, and 0.9 s before there were [receipts](false-twins.md).

## Cause

Each new task looked at every task of its maker's earlier groups. In TypeScript, by reading, each step with an undo looked again at all results for its key that other functions had had.

## Fix

Python adds up a group's results once. TypeScript keeps sets of bits, as Python does. Rust still looks at each such result again, whose time has not been measured.

## Test

`test_a_new_task_does_not_look_at_the_tasks_of_earlier_groups`.
