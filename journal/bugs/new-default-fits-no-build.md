# A new field with a default paused the runs that had sent its type

**Mended.** Hang.

## How it showed

Found by an independent test of services in Python and TypeScript. `Order` gained `is_gift: bool = False`, and a run in flight fitted neither build.

## Cause

The new build's replay wrote the default, and the node compared plain JSON.

## Fix

A replayed input may gain a field at the `default` that the schema in force gives it. Python's schemas of dataclasses now have their defaults. A step with no schema, and a signal to another workflow, are still compared as plain JSON.

## Test

`tools/cases/run python/new_default_fits_no_build`, and `a_replay_may_gain_a_field_only_at_its_default`.

## Cost

None while inputs are the same.
