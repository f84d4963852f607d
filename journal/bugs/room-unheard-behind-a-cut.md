# Room that was made behind one cut link was not heard of

**Mended.** Hang.

## How it showed

[An independent test of the core under strain](../finds/strain.md) filled two disks of three, cut the link between one of them and the home's leader, and made room on that one. New workflows were still refused.

## Cause

Nodes told of their disks in their counters, which no relay carries.

## Fix

From runtime version 23, they tell and ask by `Message::Space`, which goes round a bad link as other messages do. So a node behind a cut link is also known to be short.

## Test

`tools/cases/run room_unheard_behind_a_cut`.

## Cost

While a disk is short, the links to its node are probed more often.
