# `init --config` cannot begin a cluster that has `--no-tls` off loopback, or `--tls` on it

**Open.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

It had the secret and reached the machines, but exited with 4 after 30 s.

## Cause

`look_up`, in `operator/init.rs`, takes the scheme from the addresses. The cluster file does not hold the flags of `up`.

## Why it stays

A fallback to plain HTTP would [leak the token](init-sends-token-in-clear.md). The command needs to be told the scheme.

## Test

`tools/cases/run operator/init_misses_plain_cluster operator/init_misses_tls_on_loopback`.
