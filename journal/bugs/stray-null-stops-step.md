# A null field that no build has makes a later step wait

**Mended.** Hang.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/nulls-and-defaults.md). A payment's answer had `"error": null`, which its schema lacks, and `record` added it to a list.
A later step replaced one item of that list, and its run paused. Only one build had ever run.

## Cause

[A step that stores its input or an answer keeps their unknown nulls](null-comes-back-as-default.md), in case a newer build has sent them. A step that cannot trace such a null waits for that build. Here none will come.

## Fix

A TypeScript worker removes those nulls from an answer as it sends that to `record`. The answer is from outside, so they are no other build's. Python writes only the fields of an answer's type.

An input's null may be a newer build's, and only the manifests tell. So the node looks at each object of a step's input that has a null. The null is *stray* if some manifest describes an object with all of that object's filled fields, and no such description has the null's name. The node lists those names in the step's hints, and the worker does not keep them.
The manifests of all services count. So do the objects that earlier manifests had, so that a rollback loses no null.

Two cures were rejected, since each loses data where this bug only waited. Keeping no null of an input brings back the earlier bug.
Removing it in the sender loses a null that a client sends to a newer handler through an older workflow.

## Test

`tools/cases/run reports/stray_null_stops_step`, and `sdks/typescript/test/stray-nulls.test.js`. For inputs, `reports/clients_stray_null_stops_step`, `a_null_of_a_newer_build_is_not_stray…`, `test_hinted_nulls.py` and `hinted-nulls.test.js`.

## Cost

Three more readings of an answer that has a null field. The node parses each input for a worker that has a null, and compares it with the manifests' objects. The layout keeps up to 1,000 names of former fields for each service.

A null that reaches a step before any manifest has its field is dropped, as in `6fd6bd7e`.
Where the node cannot tell, the null is kept, and a step that replaces its item waits until the field is retired. That is so if no schema describes the object, if another type has all of its fields and that name too, or if the input has over 64 KiB.
