# A client's wrong number paused a worker's run for good at a linked step

**Mended.** Hang.

## How it showed

Found by [an independent test](../finds/order-fixes.md) of [the fix for widened inputs](widened-number-is-rounded.md). A client gave a Python workflow -1, which that passed to a linked step that takes a `u32`.
The run waited "for another build". On `6fd6bd7e` it fails as a defect.

## Cause

Linked code took every input to be written by some build of its own type, so that a number out of range meant a wider type. A worker's language may have no such type.

## Fix

Linked code waits for such an input only if no service of the cluster is in workers. That goes for a handler, an effect and a workflow.
To tell by each input would need a mark in every chain that says which kind of code wrote it.

A defect now [pauses its run](../repair.md) by default, and names the value. An operator can settle the step. So the case runs with `--fail-on-defect`, where the two still differ.

## Test

`tools/cases/run reports/wrong_number_pauses_linked_step`, and `an_input_beyond_its_integer_type_is_a_defect_if_a_worker_may_have_sent_it`.

## Cost

In a cluster with both kinds of service, a widened input from linked code fails as a defect during a deploy, as it does on `6fd6bd7e`.
