# A stray space or carriage return made one zone or rack into two

**Mended.** Broken promise.

## How it showed

`init-cluster "east/A, east/B, …"` wrote the zones `east` and ` east`. Nothing warned, and the loss of that zone left 6 of 12 shards with no leader. A list with Windows line ends did the same to racks. A final comma counted as a machine, and `up` then refused the file. [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

`init-cluster` trimmed nothing, and checked no host.

## Fix

It trims each host, domain and zone, skips empty entries, and refuses a host that `up` would refuse before it writes anything.

Names in a cluster file are not trimmed. They are part of the layout and of the cluster's id, so an existing cluster would no longer start. Instead `init-cluster`, `up`, `status` and `drain` name any two zones or domains that differ only in spaces or capitals.

## Test

`a_list_with_stray_spaces_line_ends_or_commas_gives_the_same_file`, `a_host_that_up_would_refuse_is_refused_before_anything_is_written` and `a_name_that_is_spelt_in_two_ways_is_named`.
