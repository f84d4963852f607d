# Two replicas that never restarted waited for a third that came back only for a moment

**Partly mended.** Hang.

## How it showed

A shard had no leader, and a restarted replica reported to the other two and died again. Those two could have elected a leader by
themselves, but waited until the third was back.

## Cause

After four election spans without a leader, any three reports began a recovery election. Granting one gives up trust, which only a
leader gives back. The election must be unanimous, so without the third it could not end.

## Fix

Two rules, for when the trusted voters are still a quorum:

- A report says whether its sender has working links to a trusted quorum. While anyone says so, ordinary elections get 64 spans, counted
  from then. That is enough for syncs of some seconds.
- The caller of a recovery election asks the restarted voters first, and the trusted ones only once it has all other grants. By then it
  no longer matters whether the restarted ones live.

**The argument.** Both rules only delay a request. The model lets a recovery election be called at any time and granted in any order, so
its searches cover them. Each request is still made for the boot that had reported before the call.

## What is left

It needs the link between the two to be cut, or their elections to fail for 19 s, so that they do grant a recovery election. If the third dies between their
grants and their catching up, which is a few flushes, the shard waits even once the link is mended. They have promised not to vote, and cannot know that the
third did not win. Nothing is lost. Start the third again, even with an empty disk, or override the shard.

The sweep of lasting faults met it in one seed of 1,500, and now excuses a vote that was given up so. Carrying Raft round a cut link while a
replica waits to be admitted would make that recovery election needless. The test is
`two_replicas_that_never_restarted_do_without_a_third_that_died_as_they_voted_for_it`, marked as expected to fail.

## Test

In `crates/simulator/tests/scenarios/stalls.rs`: `two_replicas_that_never_restarted_do_without_a_third_that_came_and_went` and
`two_slow_replicas_keep_their_votes_while_their_old_leader_comes_and_goes`.

## Cost

Such a recovery election takes one flush more. A trusted quorum that is connected and yet cannot elect waits 19 s for it, not 1.2 s.
A report is one byte longer, in wire version 19.
