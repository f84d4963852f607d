# A shard that needed a copy to commit got it slowly, if its third replica had restarted

**Mended.** Hang, for as long as the copy took at one chunk a tick. Nothing was lost. It was never released.

## How it showed

One follower had fallen behind the leader's log, and the other restarted. A restarted replica may vote only once a new entry has committed, so the shard needed the first one to have a snapshot.
The copy went at 30 chunks a second, and in a seed with chunks of 1 KB the shard had no leader a minute after healing. That seed logged its chains once, which had no part in it.

## Cause

A copy waits for a commit between two chunks, unless commits need it. The sender judged that by whether the other voters could be reached, and the restarted one could.

## The fix

A voter counts only if it has answered Raft since it last asked to be admitted. The test is `a_copy_goes_at_full_speed_if_the_only_other_follower_has_restarted`.
