# `--workflow` could not select a schedule's runs

**Mended.** Broken promise.

## How it showed

`workflows list` showed runs of `.tidewater/schedule`, but `--workflow .tidewater/schedule` exited with "no workflow is named". [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

A search for one workflow asks the shards of its service. `.tidewater` has none, since its workflows run in the shards of the others.

## Fix

A search for a built-in workflow asks every service. At first the manual was only changed to describe the refusal.

## Test

`operator/schedules_runs_cannot_be_selected`.
