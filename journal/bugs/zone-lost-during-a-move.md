# The loss of a zone during a move within it stopped the shard

**Mended.** Hang.

## How it showed

An [independent test of the admitted limits](../finds/admitted.md) drained a machine to another of its zone, and killed both while a shard had four voters. An override was refused too. It was K70.

## Cause

[Joint quorums](two-voters-in-one-domain.md) applied only if the two shared a failure domain.

## Fix

They also apply if the two share one of three or more zones. The models of joint quorums know nothing of machines, and so cover this.

They do assume that the coordinator never removes one of those who stay, which the failure domains used to imply. That is now a rule. The last release lacks it, so the new quorums wait for `finish-upgrade`.

## Test

`a_shard_outlives_the_zone_within_which_one_of_its_replicas_is_moving`, and `admitted/zone_lost_during_move`.

## Cost

Such a move of a coordinator's replica cannot end while one of the two who stay is dead, or two of four. The coordinator serves meanwhile.
