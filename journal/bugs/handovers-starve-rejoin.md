# A replica never regained its vote while the lead kept changing hands

**Mended.** Hang.

## How it showed

`a_replica_is_rebuilt_though_the_lead_changes_hands_more_often_than_a_copy_takes` failed once other changes had moved its timing. The copy ended after ten seconds,
and five minutes later the replica still had no vote.

## Cause

A leader appends an entry on a restarted replica's first report, and admits the replica in answer to a report after that entry has committed. Here the other follower had a slow
store, and each leader was asked to hand over to it. The entry was then the last in the log, so its commit began the handover at once. The next leader appended another.

## Fix

A leader that hands over first tells each waiting replica that its entry has committed. It is the answer that the next report would have had.
