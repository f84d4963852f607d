# After a restore, a checkout was confirmed on another order's charge

**Partly mended.** Wrong answer.

## How it showed

After the backup, a traveler bought a seat for 100. After the restore her id was listed, and she sent it with nine dear seats.
That was confirmed, for 4,500,000, on the charge of 100.

## Cause

A run in doubt resolves in place of calling, and the gateway's `approved` says only that some charge had that id. In ordinary life
that is enough, since the logged intent fixes the input. After a restore nothing does: the first body is gone with the old cluster.
An effect could not tell the one kind of resolve from the other.

## Fix

Only the outside knows what was charged, so it is asked. `Outside::resolve_after_restore` runs for such a run. Skylark's sends the
charge as the resolve's body, and the fake gateway answers `"same": false` unless card, amount and flight are those of the first.
The checkout then fails as `payment_unresolved`. This also covers a run that was in the backup and meets another price.
A call whose intent had settled in the backup has its input fixed, so it gets a plain `resolve`.

The first form of this fix demanded `"same": true`. That was worse than the bug. A gateway need not compare, and with one that did not,
the independent check's `backup` had 8,649 of 8,650 travelers who sent the same order again charged and not booked. Ending every
listed id with a failure would do the same.

## What is left

With a gateway that does not compare, an order is still confirmed on another's charge. The list has only ids and the gateway says only
`approved`, so nothing tells it from the same order sent again. Other applications are in the same place until they write a `resolve_after_restore`.
After a restore, compare the outcomes of the listed ids with the outside's log.

The fix that is left to try is to let the operator's list carry what was charged, and hand that to the effect.

## Test

Skylark's `backup.rs`: `a_checkout_in_doubt_is_confirmed_only_on_a_charge_with_its_own_terms`. In the simulator's
`features/restore_doubts.rs`: `a_call_whose_input_is_in_the_backup_is_resolved_with_no_need_to_compare`. The last three stories in
`checks/stories/stories/restores.py`, of which `another_order_is_not_confirmed_…` is expected to fail.

## Cost

The fake gateway keeps eight bytes more for each checkout. An intent has one more byte.
