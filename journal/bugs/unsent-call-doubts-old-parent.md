# A child's unsent call put its parent in doubt on a node of the release

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/nulls-and-defaults.md). A Python child built a spare call, and succeeded during an upgrade. The operator went back to `6fd6bd7e`.
A parent that joined the child and then failed was in doubt, though nothing stood.

## Cause

[The note that names unsent calls](python-call-is-not-awaited.md) was stored under any runtime version. The release takes every note of a child for work that may stand.

## Fix

The note is made only from runtime version 23.

## Test

None is left, since a cluster can no longer go back to that release.

## Cost

A run that ends before `finish-upgrade` does not name its unsent calls.
