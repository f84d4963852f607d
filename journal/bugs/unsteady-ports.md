# A test failed now and then because another had taken its stopped cluster's ports

**Mended.** Unsteady test.

## How it showed

`a_restored_cluster_without_its_data_founds_no_shard_and_says_what_to_do` failed in 4 of 168 runs side by side. `up` said, rightly, that a port was in use.

## Cause

A local cluster takes one of 704 blocks of ports by chance, and holds it only while `up` runs. Any test that stops a cluster, or restores one, could lose its block to another.

## Fix

The harnesses give each cluster its own place at which to begin the search. No test's limits, timing or demands have changed.

## Test

That one, and all others on real processes.

## Cost

None.
