# `init` refuses machines whose names were published after the first had started

**Mended.** Broken promise.

Shown by [an independent test of the fixes to hosts and the cluster file](../finds/file-fixes.md). It came with [refusing a shared host](edited-host-is-two-domains.md), and was never released.

## How it showed

m0 started while the names of m1 and m2 resolved to one placeholder, as under a wildcard record. With every name right, `init` still said that the placeholder was in two failure domains.

## Cause

`objection_to_init` compared the addresses that the names had when that machine's `up` started.

## Fix

It compares the hosts as they are written. Two names for one address get the same ports off loopback, so the second machine cannot start, and `init` waits for it.

## Test

`tools/cases/run operator/init_after_placeholder_names`.

## Cost

None.
