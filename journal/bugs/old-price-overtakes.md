# An old price overtook a confirmed one

**Mended.** Wrong answer.

Found by [an independent test](../finds/token-fixes.md) of the fix of [unheard hang-ups](unheard-hang-up.md), in a storm of faults.

## How it showed

A `PUT` of Skylark's sat in a frozen node. A newer price went to another node over a second later, and the first woke just then. The newer was confirmed, and the older stood.

## Cause

A `PUT` takes its turn, and then calls `supersede`. The older could take the later turn, and still pass that call first.

## Fix

The call carries the turn. A request gets a 503 if one that is over 200 ms older has passed with a higher turn, and its next try takes a new one. The home also compares ages when the aimed order arrives, and not only when it gives the aim.

To call `supersede` before the turn as well would stop every `PUT` that a newer one follows. With slow flushes and steady changes none would get through.

## Test

`tools/cases/run http/old-price-overtakes`, and the unit tests in `aims.rs`.

## Cost

A rare 503. A `PUT` with an `Idempotency-Key` keeps its first turn, so its turn is not compared: its client must repeat it until it is answered before it sends the next price.
The home keeps the turns in memory, so a change of leader between the two calls is covered only by the rule on ages.
