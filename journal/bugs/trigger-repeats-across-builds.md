# A trigger that was repeated across an upgrade cancelled a run

**Mended.** Wrong answer.

## How it showed

[An independent test of upgrades](../finds/upgrades.md) found it. An old ingress acknowledged a trigger, and a new one was sent it again. With `overlap` set to `cancel`, that cancelled the trigger's own run, or a later one.

## Cause

The new build named the change `TRIGGER@LIFE`, and the old one `TRIGGER`, so neither found the other's outcome.

## Fix

Every build uses the old name first. The name with the life is used only if the outcome under the old one is a refusal, or is from a schedule that has since been deleted.
An ingress first looks whether the second name is in use, since the first is forgotten sooner. None of this depends on the runtime version, so ingresses that differ about that agree here.

## Test

`tools/cases/run operator/trigger_repeats`.

## Cost

A trigger takes one more request inside the cluster.
