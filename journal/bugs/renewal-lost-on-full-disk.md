# A certificate that was renewed while the disk was full was never taken up

**Mended.** Broken promise.

## How it showed

[An independent test of the core under strain](../finds/strain.md) handed out new certificates while the folder's disk was full for a few seconds. The old one stayed in use after there was room.

## Cause

The node noted the files as seen before it copied them, and tried again only when they changed.

## Fix

A renewal that has failed is tried again every 2 s, and is logged once for each change of the files.

## Test

`tools/cases/run renewal_lost_on_full_disk`.

## Cost

None.
