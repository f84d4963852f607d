# A crashing route had the application's other routes refused

**Mended.** Broken promise.

Found by [an independent test](../finds/token-fixes.md) of the fix of [varied poison](varied-poison.md), before any release had it.

## How it showed

`GET /v1/reports/{id}` crashed on four requests, and `GET /v1/orders/{id}` then got 503 at every ingress.

## Cause

The ingress does not know an application's routes, so it put all with one method and one number of segments in one class.

## Fix

The class also has the first segment after any `api` or version, unless that is the last.

## Test

`tools/cases/run http/crashing-route-bars-others`.

## Cost

Routes that differ only in a later segment are still held back together. If that first segment is a parameter, a client that varies it costs a restart each time, as in `6fd6bd7e`.
