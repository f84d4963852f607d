# An older build rounded a widened number

**Partly mended.** Lost data.

## How it showed

Found by an independent test of Rust applications. After `f32` became `f64`, the older build rewrote 1234567.89 as 1234567.9. After `u32` became `f64`, it failed its steps.

## Cause

The check for losses looked only at integers, and a row that could not be read was a defect.

## Fix

A value that a build has written keeps every digit, or its reader waits. A step waits for any row that it cannot read, in all three languages. Only a fraction from a client is still read as the nearest float. So is one that is sent to a worker, which cannot tell a widened `f32` from another language's only kind of float.

Linked code also waits for an input with any number that its integer type refuses, such as `u64::MAX`, -1 or 0.5 for a `u32`. It failed as a defect. It waits only in a cluster with no service in workers, since [a worker may pass on a client's wrong number](wrong-number-pauses-linked-step.md).

## What is left

In a worker, and in linked code beside workers, such an input still fails as a defect. Two histories look alike: a newer build has widened the type, or a client or another language has sent a wrong number. Waiting was tried, and taken back:
the protocol of `6fd6bd7e` demands a defect for the second, and a client could pause runs for good. Send no such input until every node and worker has the wider type.

A narrower rule was weighed later, on paper: the node offers a step that failed as a defect to another build, if one is connected. A defect's frame does not say that the input was the cause, so the node would have to go by
the reason's words, or run every faulty step twice. It would not help a workflow's own input or a call, nor while only the sender has the wider type. It was not built.

## Test

`tools/cases/run rust/widened_float_is_rounded`, `tools/cases/run rust/widened_integer_fails_steps`, and `value::tests::type_changes`, in which `a_workers_narrow_integer_waits_for_a_widened_one` is expected to fail.

## Cost

A row that no deployed build can read pauses its runs.
