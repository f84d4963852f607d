# After a restore, run ids and booking codes were given out again

**Mended.** Wrong answer.

## How it showed

A service was split after the backup, and again after the restore. 9 of 20 booking codes then belonged to two paid checkouts.

## Cause

A run's id is its home, its incarnation and a count. Only the shards in a backup got a fresh range of terms. A later one began in term 1
in both clusters.

## Fix

Every founding now [draws its first term at random](earlier-life.md). That needs no word from the restore, and also covers a
cluster that is emptied and begun again against the same outside services, whose idempotency keys come from the same ids.

## Test

`scenarios/second_lives.rs`: `no_two_lives_give_a_run_the_same_id`. `checks/stories/stories/restores.py` has the booking codes.

## Cost

Skylark's booking codes are eight characters longer, and idempotency keys ten.
