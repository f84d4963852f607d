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

The operator's list says what was charged. A line names an id, an effect and fields of its input, and the documented command makes
such lines from the gateway's log. These *terms* go into the id's mark, or into a run that was live in the backup, and from there
with its chains and to its children. Where an effect would resolve for such a run, the runtime compares first. If any listed call of
that effect disagrees, the outside is not asked, and the step fails in doubt. That needs no code in an application. Skylark only
gives an `answer_to_other_terms`, so that the checkout is recorded as `closed` and fails as `payment_unresolved`.

One agreeing call is not enough: an id may have been charged twice, and a gateway answers for the first. A mistyped effect or a
line that is half an object is refused, since either would silently compare nothing.

For a bare id, only the outside knows what was charged, so it is asked. `Outside::resolve_after_restore` runs for such a run. Skylark's sends the
charge as the resolve's body, and the fake gateway answers `"same": false` unless card, amount and flight are those of the first.
The checkout then fails as `payment_unresolved`. This also covers a run that was in the backup and meets another price.
A call whose intent had settled in the backup has its input fixed, so it gets a plain `resolve`.

The first form of this fix demanded `"same": true`. That was worse than the bug. A gateway need not compare, and with one that did not,
the independent check's `backup` had 8,649 of 8,650 travelers who sent the same order again charged and not booked. Ending every
listed id with a failure would do the same.

## Bare ids

With a list of bare ids and a gateway that does not compare, an order is still confirmed on another's charge. So `restore` [refuses such a list](../restore-lists.md)
unless it is given `--trust-bare-ids`, which says so.

Nothing can tell the two orders apart there. Take two lost clusters with one backup: in one Ada paid 100, and in the other 4,500,000 for the very order that
she now sends. The backup, the list, her request and every answer of the gateway are the same bytes in both, since a resolve names only the checkout and a second charge is forbidden. So the restored cluster
does the same in both, and has three choices:

- **Confirm.** That is wrong in the first, and needs a client that breaks the rule of one body for one id, or a price that has changed.
- **Say that it does not know.** That is no wrong answer, and it was tried: the first form of this fix. It left 8,649 of 8,650 honest travelers charged, with their seats
  given back. `a_checkout_in_doubt_is_booked_on_its_charge_though_the_gateway_does_not_compare` and the control of the test below now forbid it. Pausing them instead would hold every one for an operator who knows no more.
- **Refuse bare ids at the restore.** An operator who has the terms can already give them. One whose outside reports only ids would be left with `--nothing-in-doubt`, which charges again.
  The flag answers that, and this is the choice that was made.

## Test

`features/restore_terms.rs` in the simulator, and `a_call_whose_input_is_in_the_backup_is_resolved_with_no_need_to_compare` beside it.
Skylark's `backup.rs`: `a_checkout_in_doubt_is_confirmed_only_on_a_charge_with_its_own_terms`. The stories about lists in
`tools/stories/stories/restores.py`.

## Cost

The fake gateway keeps eight bytes more for each checkout. An intent, a start and a chain each have one more byte, and a listed id keeps
its terms. A backup names its effects. So the wire's, the store's and the backup's formats change. A bare id that begins with a brace must be
written as a JSON string.
