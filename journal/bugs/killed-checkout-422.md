# A checkout that an operator had killed answered 422 for ever, though it was charged and booked

**Mended.** Wrong answer.

## How it showed

A checkout was killed while its charge was at the gateway. The books had its seats and its booking, and both `GET` and `PUT` gave 422,
which says that nothing has changed. A client that believed it would order again.

## Cause

Skylark turned any failure of the workflow itself into the library's error for a refusal.

## Fix

Such a checkout is answered 200, with the status `in_doubt` and the failure's words as `detail`. `failed` would not do, since it says that
everything was given back. A change of stock that is killed is answered 500, for the same reason.

## Test

`a_checkout_that_is_killed_after_its_charge_is_in_doubt_and_not_refused`, in Skylark's `contract/flaky_gateway.rs`.

## Cost

Clients may meet a fourth status.
