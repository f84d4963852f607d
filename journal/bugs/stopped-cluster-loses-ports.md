# A stopped cluster on one host cannot resume while a newer one has its ports

**Open.** Broken promise.

## How it showed

In [the fourth check of the promises](../promise-check-4.md). Three clusters were stopped, three new ones were started on the same host, and the first three were run again.
One `up` ended with "127.0.0.2:28736 is in use". Nothing was lost.

## Cause

A local cluster takes one of 704 blocks of ports by chance, and holds it only while `up` runs. It keeps its addresses for good. The tests [avoid this](unsteady-ports.md) by saying where to search.

## Fix

None was tried. A stopped cluster has no process to hold its block, and its clients know its addresses.

## What is left

All of it. It needs a second local cluster that is first started while this one is stopped, and then has a chance of one in 704. Stop the other cluster, or give each a network namespace or a cluster file.

## Test

`checks/stories/run resumes_beside_a_newer`. Marked as expected to fail.

## Cost

None.
