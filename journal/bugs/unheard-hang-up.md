# An order that got 404 acted through an earlier try, whose hang-up never arrived

**Partly mended.** Wrong answer.

Found by an independent test of the ingress, from the known issues.

## How it showed

An approval went to a frozen node, and the client's network dropped its hang-up. The second try got 404. The run was started, the node woke, and the money moved.

## Cause

An ingress that has heard of no hang-up takes its client to be waiting.

## Fix

With an aim, the home says how long ago it refused the same order. The ingress asks its kernel when the request arrived, and answers 503 if that was over 200 ms before the refusal. At first that also shut out, for good, a route of the application's that was itself refused and signalled again. An independent test of this fix found that (`tools/cases/run http/own-route-cannot-signal-again`). So an order is never older than its route's last refusal.

A new leader does not know what the last one refused. But each refusal waits for an entry to commit, so it reckons with one at the time when it last heard from a leader, and when a split changes its slots.
A request's age is kept with its route, so that other streams of its connection no longer make it look young once that has begun.

Skylark's prices are not orders. Between taking its turn and making its change, a `PUT` now calls `Client::supersede`, which counts as a refusal at the time when that request arrived.

A try that a proxy delivers only after the refusal looks like a new request, as long as the ingress fetches the aim. So the Rust, Python and TypeScript clients now fetch it themselves.
They send `Tidewater-Aim: none`, get a 428 with the aim, and send the request again with that. A late copy of the first request cannot act, and any refusal voids the aim of the second.
This needs no clock, and nothing new at the home. An id for each try would have had to outlast the home's leader, and a deadline needs the client's clock.

The operator's routes for a signal, `cancel`, `kill`, `resume`, `drain` and `undrain` heed the header too, and the commands and the console send it.

## Test

`sdks/conformance/cases/test_late_tries.py`, and `tools/cases/run http/k24-unheard-hang-up http/unheard-hang-up`. `a_try_that_a_proxy_delivers_after_the_next_was_refused_does_not_act` in `features/aims.rs` is expected to fail.

## Cost

One system call for each order. One new response and one new order, from runtime version 23. A change of stock takes one more flush. An order that is over 200 ms old when its shard loses its leader gets a 503.
An order from an SDK's client, a command or the console takes one more round trip, and the metrics count its 428.

## What is left

This concerns requests without `Tidewater-Aim`, and routes that ignore it: an application's own, which may do more than give one order, and Skylark's, whose contract has no such header.

- A try that a proxy delivers only after the refusal cannot be told from a new request. That test and the one before it are the two histories.
- A try that is less than 200 ms older than the refusal passes, as does one that later data on its connection makes look young while its node is frozen.
