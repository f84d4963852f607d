# After a restore, a checkout was confirmed on another order's charge

**Mended.** Wrong answer.

## How it showed

After the backup, a traveler bought a seat for 100. After the restore her id was listed, and she sent it with nine dear seats.
That was confirmed, for 4,500,000, on the charge of 100.

## Cause

A run in doubt resolves in place of calling, and the gateway's `approved` says only that some charge had that id. In ordinary life
that is enough, since the logged intent fixes the input. After a restore nothing does: the first body is gone with the old cluster.
An effect could not tell the one kind of resolve from the other.

## Fix

Only the outside knows what was charged, so it is asked. `Outside::resolve_after_restore` runs for such a run. Skylark's sends the
charge as the resolve's body, and the fake gateway answers `"same": true` if card, amount and flight are those of the first. Without
that word the checkout fails as `payment_unresolved`. This also covers a run that was in the backup and meets another price.

A call whose intent had settled in the backup has its input fixed, so it gets a plain `resolve`. The first form of this fix missed
that, and with a gateway that does not compare it failed checkouts that had been charged before the backup began.

Ending every listed id with a failure would have needed nothing of the gateway, but would refund all who come back with the same
order, and miss the runs that were in the backup. The runtime cannot compare for other applications, having nothing to compare
with: theirs is `resolve` until they write one, and [the guide](../docs/backup.md#limits) says when to.

## Test

Skylark's `backup.rs`: `a_checkout_in_doubt_is_confirmed_only_on_a_charge_with_its_own_terms`. In the simulator's
`features/restore_doubts.rs`: `a_call_whose_input_is_in_the_backup_is_resolved_with_no_need_to_compare`.

## Cost

With a gateway that does not compare, every checkout that reached its charge only after the backup fails, and its charge must be refunded. The fake gateway
keeps eight bytes more for each checkout.
