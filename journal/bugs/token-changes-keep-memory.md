# Each change of the tokens took memory until the node restarted

**Mended.** Broken promise.

Found by an independent test of the ingress, from the known issues.

## How it showed

Nodes grew from 28 to 205 MiB, with as many tokens as before.

## Cause

A node lent out its layout by plain reference, and so kept every version.

## Fix

The whole layout is behind a counted reference. `Client::layout` still gives a plain one, to a copy without tokens or manifests, of which only a growth or an upgrade adds a version.

## Test

`tools/cases/run http/k56-token-changes-keep-memory`, and two unit tests in `crates/node/src/cluster/topology.rs`.

## Cost

A read lock for each check of a client's token. The layout itself still grows by eight bytes with each change, for its ancestors' digests.
