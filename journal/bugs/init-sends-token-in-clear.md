# `init --config` sent the operator's token in clear

**Mended.** Security.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

Started before any host's name resolved, as the Helm chart's Job is, it spoke plain HTTP to a cluster with TLS.

## Cause

It chose its scheme once, from the addresses that had resolved.

## Fix

Without TLS it calls no host whose name has not resolved. It looks the names up again at each try, until one is off loopback or all have resolved.
Counting an unresolved name as off loopback would have broken a loopback cluster whose names come late.

## Test

`tools/cases/run operator/init_sends_token_in_clear`.

## Cost

None. [A later fix](init-guesses-the-scheme.md) replaced this rule: the addresses no longer decide the scheme.
