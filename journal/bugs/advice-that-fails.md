# Two refusals came with a remedy that could not work

**Mended.** Broken promise.

## How it showed

A section was appended to the cluster file, and before `grow` was run the power failed and m2 lost its disk. It was given the newest file, as
the guide said, and was [refused until `grow` had been run](other-growth.md). But no shard could restart without m2, so `grow` could not be run.

And a machine had first started with its clock a year ahead. Its new host was [refused as the earlier one](two-hosts.md). The guide said to
set the new host's clock right, which it was, and to empty its folder, which changed nothing.

## Cause

Both refusals are sound, and lose nothing. Each remedy had only the common case in mind.

## Fix

The first refusal now names the other way in, which is the file without that section, and the guide says which file is the newest. The machine
does not fall back to the earlier layout by itself: insisting on its file is what keeps it from [founding a second cluster](second-founding.md).

For the second, the new host is given another machine's list of hosts. A claim always comes after the last one in its node's own list, whatever the
clock says. Both cases still need an operator.

## Test

`processes/membership.rs`: `a_machine_whose_file_is_ahead_of_a_cluster_that_needs_it_is_told_the_way_in`. And `checks/stories/run first_clock_was_ahead`,
which follows the guide.

## Cost

None.
