# `init --config` cannot begin a cluster that has `--no-tls` off loopback, or `--tls` on it

**Mended.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

It had the secret and reached the machines, but exited with 4 after 30 s.

## Cause

It took the scheme from the addresses. The cluster file does not hold the flags of `up`.

## Fix

It no longer guesses. It tries TLS, and if that fails, begins a plain link handshake with each ingress's node. Only a node without TLS answers that, and only one with the secret can sign the fresh challenge.
The token then goes in clear to that address alone, and each request asks for the proof again.

A plain fallback would [leak the token](init-sends-token-in-clear.md) to anyone who can make TLS fail. A flag would have been one more thing to get wrong.

## Test

`tools/cases/run operator/init_misses_plain_cluster operator/init_misses_tls_on_loopback`, and `only_a_node_that_has_the_secret_and_no_tls_passes_the_probe`.

## Cost

Without TLS, the command must reach a node's port for links as well as its ingress. That node logs a refused link.
