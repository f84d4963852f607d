# After a restore, a listed id's idempotent call was made again under a new key

**Mended.** Wrong answer.

## How it showed

A workflow began after the backup, and made an idempotent call. After the restore its id was listed, and sent again. The outside got
the call a second time, with a key that it had never seen, and the run succeeded. Had it been a charge, the customer would have paid twice.
So would the child of a run in doubt.

## Cause

A key follows from the run's number, which must be new in a restored cluster. Doubt turns a `call` into a `resolve`, and an idempotent
effect's `resolve` is its call.

## Fix

A run's doubt now says whether the run was in the backup, and so has its keys, or has begun again. In the second case an idempotent step fails in
doubt, with no call. That lasts through a second restore. An outside for which a repeat is harmless says so with `may_repeat_after_restore`.

A key made from the workflow's id would have survived. But an id may be used again after its retention, and the outside would then drop a call that was new.

## Test

`an_idempotent_call_of_a_listed_id_is_not_made_again_under_a_new_key`, in the simulator's `features/backup.rs`.

## Cost

Such a step fails even if the lost cluster never got that far, as an at-most-once call is closed then. A flag in the log and on the wire has a third value.
