# Each change of the tokens takes memory until the node restarts

**Open.** Broken promise.

Found by an independent test of the ingress, from the known issues.

## How it showed

Nodes grew from 28 to 205 MiB, with as many tokens as before.

## Cause

A node lends out its layout by plain reference, and so keeps every version.

## Fix

None yet. It needs counted references in place of `Client::layout`'s.

## Test

`tools/cases/run http/k56-token-changes-keep-memory`.

## Cost

None.
