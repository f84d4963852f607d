# A stranger's poisonous request had the requests of clients with a token refused

**Mended.** Security.

## How it showed

A route read the body before it looked at the token, and one body overflowed its stack. A stranger sent that. For a minute, every ingress then gave a 503 to clients with
a token whose harmless body had the same length. Sent with no length, it would have stood for every body that has none.

## Cause

A [request is blamed](poisonous-run.md) by its method, target and length, which say nothing of who sent it.

## Fix

`Authorization` counts too. That gives an attacker nothing, since the query could already be varied.

Those who share a token still share a verdict, and each new poisonous request still costs a restart. Check the token before the body is read, as the library's routes do.

## Test

`a_strangers_poisonous_request_shuts_out_no_client_that_has_a_token`, in `processes/poison.rs`.

## Cost

A poisonous request that is sent again under another token costs another restart.
