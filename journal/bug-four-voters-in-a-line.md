# In the middle of a move, a shard stops if half of its links are cut and a voter restarts

**Open.** Hang.

## How it showed

In seed 4350 of the sweep of lasting faults on a cluster that has grown. A shard had four voters, and three of the six links among them were cut, so that the rest formed a line. One of the inner two had restarted.
All four were up, and none served until a link was mended.

## Cause

Entries are never relayed, so only the inner two reach a quorum, and each needs the other. The one that restarted gets its vote back only by a commit without it, or in a recovery election.
In that seed none was held. An end of the line went on winning ordinary elections, by votes that went round the cuts, and could commit nothing. Why no recovery election came between them was not found out.

## What is left

It needs all three lasting cuts and the restart within one move. Nothing is lost. Mend a link.

A recovery election would have to be held, and be called by one of the inner two, where now the first of those with the best log calls it. That has not been tried.

The test is `four_voters_in_a_line_serve_although_one_has_restarted`, in `crates/simulator/tests/scenarios/four_voters.rs`. It is marked as expected to fail.
