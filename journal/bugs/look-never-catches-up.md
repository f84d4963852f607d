# An order or a change of stock waited for as long as its connection was busy

**Mended.** Hang.

## How it showed

A route looked for a hang-up on a connection of HTTP/2 whose client sent faster than the node's thread read. It had not gone on a minute later.

## Cause

[The look](hang-up-behind-bytes.md) waited until the connection found its socket empty, which such a connection never does.

## Fix

Only what was sent before the look began matters. So it also ends once the connection has read, since then, the most that its socket was ever seen to hold, and 5 MiB more.
That is for the client's own socket, which Linux lets grow to 4 MiB, and for the buffers of TLS and HTTP/2. The socket is measured at every 64 KiB of a backlog, so one measure falls
just after the look's start.

## Test

`a_connection_that_never_catches_up_holds_no_route_for_ever` in `ingress/tests/hang_ups.rs`.

## Cost

One system call for each 64 KiB that a connection reads without a pause.
