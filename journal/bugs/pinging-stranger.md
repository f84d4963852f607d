# A connection with no token stayed open for as long as it sent pings

**Mended.** Broken promise.

## How it showed

An HTTP/2 connection that sent nothing but pings was open after 130 s, where [security.md](../../docs/reference/connection-limits.md#limits) closes an idle one by 120 s.

## Cause

Any write counted as progress, and a ping is answered.

## Fix

For a stranger, only the answer to a request counts. A client that has shown a token may still keep its connection with pings, which
is what they are for.

## Test

`pings_keep_a_clients_connection_open_but_not_a_strangers`, in `crates/node/src/ingress/tests`.

## Cost

A stranger that takes over a minute to read one answer is closed too.
