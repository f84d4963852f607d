# A certificate without the secret was enough to take a node's link

**Mended.** Security.

## How it showed

A stranger with one machine's certificate, on the path of another's dials, had the real node prove itself and passed that
proof on. It was then sent that node's frames, and its own were obeyed. [security.md](../../docs/operating/security.md#tls) says that it needs the secret too.

## Cause

The proof covered both greetings, but not the TLS session in which it was given.

## Fix

It also covers 32 bytes exported from the session, as in RFC 9266. Whoever stands between two nodes has two sessions, and a
proof from one is wrong in the other. Without TLS the path is trusted, as before.

## Test

`a_certificate_is_not_enough_to_pass_on_the_proofs_of_two_real_nodes`, in `crates/node/src/links/tests/encrypted.rs`.

## Cost

The wire version is 19, so this build does not link with the one before.
