# A price change that was sent again and confirmed came back later, and undid a newer price

**Mended.** Wrong answer.

## How it showed

A `PUT` of a price went to a machine that was frozen or cut off. It was sent again elsewhere and confirmed, and so was a later
price. When the machine came back the first try ran, and customers were charged the old price.

## Cause

Each try was a workflow with an id of its own, and a blind write.

## Fix

A try first takes a *turn*, the next number of a counter that is kept with the item's price. Only when the ingress has that number
does it send the change, and a change is dropped if one with a later turn has been made.

- **A try that was answered 503** had its turn by then, or never sends its change. Any request that is sent afterwards gets a later turn.
- **A dropped change is answered 200.** The one that overtook it began before it ended, so it counts as made just before that one.
- **With an `Idempotency-Key`,** the workflow that takes the turn has the key for its id, so all tries share one turn.
- **A try in a frozen machine, with no key,** gets a late turn. If its client has hung up, the request is dropped before the turn
  is back. If the client still waits, or its hanging up never arrives, nothing tells the try from a new request: only a key can.

Reading a version first, and writing only if it has not moved, does not work: a late try that lands between another's reading and
writing makes that one lose.

## Test

In Skylark, `simulation/late_prices.rs`, and `a_late_try_with_the_key_of_a_confirmed_change_does_not_undo_a_later_price` in `contract/inventory.rs`.

## Cost

A `PUT` of stock is two workflows in a row, so it takes twice as long. Checkouts pay nothing. The inputs of Skylark's stock handlers
have changed, so a change that is under way during an upgrade is paused.
