# A null field that no build has makes a later step wait

**Partly mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/nulls-and-defaults.md). A payment's answer had `"error": null`, which its schema lacks, and `record` added it to a list.
A later step replaced one item of that list, and its run paused. Only one build had ever run.

## Cause

[A step that stores its input or an answer keeps their unknown nulls](null-comes-back-as-default.md), in case a newer build has sent them. A step that cannot trace such a null waits for that build. Here none will come.

## Fix

A TypeScript worker removes those nulls from an answer as it sends that to `record`. The answer is from outside, so they are no other build's. Python writes only the fields of an answer's type.

## What is left

The same null in a step's input. It gets there from a client through a workflow with no schema, or from a caller whose type has more fields. `retiring` or `retired_fields` frees the step.

Two cures were rejected, since each loses data where this bug only waits. Keeping no null of an input brings back the earlier bug.
Removing it in the sender loses a null that a client sends to a newer handler through an older workflow. The cure on the earlier bug's page would mend this one too.

## Test

`tools/cases/run reports/stray_null_stops_step`, and `sdks/typescript/test/stray-nulls.test.js`. `reports/clients_stray_null_stops_step` is expected to fail.

## Cost

Three more readings of an answer that has a null field.
