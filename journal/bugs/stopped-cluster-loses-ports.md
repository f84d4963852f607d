# A stopped cluster on one host could not resume while a newer one had its ports

**Mended.** Broken promise.

## How it showed

In [the fourth check of the promises](../promise-check-4.md). Three clusters were stopped, three new ones were started on the same host, and the first three were run again.
One `up` ended with "127.0.0.2:28736 is in use". Nothing was lost.

## Cause

A local cluster took one of 704 blocks of ports by chance, and held it only while `up` ran. It keeps its addresses for good. The tests [avoid this](unsteady-ports.md) by saying where to search.

## Fix

`up` leaves a link from each block to its folder, in `~/.local/state/tidewater/ports`. A new cluster passes over a block whose folder still exists, unless no other is free.
Resuming on other ports was the other option, but clients know the old ones.

## What is left

Another user's cluster is like any other program that may take a port. So is any cluster, for a folder that has been moved or restored and has not run since.

## Test

`tools/stories/run resumes_beside_a_newer`.

## Cost

At most 704 links in the user's home.
