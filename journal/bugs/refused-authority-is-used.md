# A renewal that was refused was installed all the same

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

After an `authority.pem` that did not fit, commands and clients on that machine failed.

## Cause

The files were copied into the machine's folder before they were verified.

## Fix

`Certificates::copy_to` verifies new files first, for `up`, a node's start and a renewal alike.

## Test

`tools/cases/run operator/refused_authority_is_used`.

## Cost

A node does not start while such files are handed out, as the guide says.
