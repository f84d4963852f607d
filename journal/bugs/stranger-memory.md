# A stranger could take gigabytes of a node's memory

**Mended.** Security.

## How it showed

Connections with no token sent a blank line, the HTTP/2 preface, and then heads that were too large. 214 of them made a node
take 1 GiB in 95 s, where [security.md](../../docs/reference/connection-limits.md#unauthenticated-connections) promises 130 MiB.

## Cause

Only HTTP/2 counts towards a room's bytes, and the lobby guessed the protocol from the stranger's first bytes. A blank line
made it guess HTTP/1.1, though hyper went on in HTTP/2. The guess was corrected at the first request, but h2 refuses an
oversized head by itself, so no request ever came, and each unread refusal kept a stream.

## Fix

The lobby no longer guesses. It looks at the first byte that hyper *writes*. HTTP/2 writes its settings before it takes in a
frame, and every answer in HTTP/1.1 begins with `H`. So whatever hyper makes of a stranger's bytes, the count follows it.

## Test

`http2_after_a_blank_line_counts_towards_the_room_though_it_makes_no_request`, in `crates/node/src/ingress/tests/strangers.rs`.

## Cost

None.
