# An order that got 404 acted through an earlier try, whose hang-up never arrived

**Partly mended.** Wrong answer.

Found by an independent test of the ingress, from the known issues.

## How it showed

An approval went to a frozen node, and the client's network dropped its hang-up. The second try got 404. The run was started, the node woke, and the money moved.

## Cause

An ingress that has heard of no hang-up takes its client to be waiting.

## Fix

With an aim, the home says how long ago it refused the same order. The ingress asks its kernel when the request arrived, and answers 503 if that was over 200 ms before the refusal. At first that also shut out, for good, a route of the application's that was itself refused and signalled again. An independent test of this fix found that (`tools/cases/run http/own-route-cannot-signal-again`). So an order is never older than its route's last refusal.

A try that a proxy delivers only after the refusal cannot be told from a new request. The rest is open, and could be mended:

- A home forgets its refusals when its leader changes.
- A try that is less than 200 ms older than the refusal passes, as does one that later data on its connection makes look young.
- Skylark's prices are not orders, and have no such fence.

## Test

`tools/cases/run http/k24-unheard-hang-up`. `a_try_that_a_proxy_delivers_after_the_next_was_refused_does_not_act` in `features/aims.rs` is expected to fail.

## Cost

One system call for each order, and one new response from runtime version 23.
