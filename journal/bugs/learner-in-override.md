# A learner counted towards the quorum of an override

**Mended.** Lost data.

## How it showed

A learner and one voter were up after a power cut. An override made the learner leader. It could not commit, and its log then blocked
every election, although all four came back with sound disks. A second override could replace committed entries.

## Cause

The caller counted itself, voter or not.

## Fix

Only voters count, both where the override is [decided](override-former-members.md) and at the caller. A learner with the best
log may still stand, with a majority of the voters.

## Test

`scenarios/override_losses.rs`: `a_learner_and_one_voter_are_no_quorum_for_an_override`. The model loses a commit, with sound disks,
if the learner counts.

## Cost

None.
