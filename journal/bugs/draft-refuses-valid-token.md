# An emptied machine gave 401 for a valid token

**Mended.** Wrong answer.

## How it showed

[An independent test of the core under strain](../finds/strain.md) created a token, grew the cluster by its file, and started one machine on an empty folder while it reached no other. That machine gave 401, and the others 200.

## Cause

A token's id is a version of the layout, and a node took any missing id up to its own version for revoked. But a draft's version only counts the growths in its file.

## Fix

Until a node knows that its cluster is founded, it treats every token that it lacks as one that is newer than its layout: it asks the coordinator, and answers 503 if that is silent.

## Test

`tools/cases/run emptied_machine_refuses_token`.

## Cost

Before `init`, a wrong token of the form `twN_…` gets 503.
