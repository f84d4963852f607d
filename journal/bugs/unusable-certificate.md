# A renewed certificate was taken though no peer would accept it

**Mended.** Broken promise.

Found by an independent test of the ingress.

## How it showed

It came from another authority, or allowed only server authentication. A node that lost its links could not make them again.

## Cause

Only the name and the key were checked.

## Fix

A renewed chain goes through the verifiers of both servers and clients. If either refuses it, the old one stays.

## Test

`tools/cases/run http/unusable-certificate-is-taken`.

## Cost

None.
