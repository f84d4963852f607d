# `certificates` spoiled the certificates of an operator's own authority

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

It exited with 0, and every new certificate failed with `UnknownIssuer`.

## Cause

The issuer's name was always that of the authority that Tidewater makes.

## Fix

The issuer is read from `authority.pem`, and each certificate is verified against that file before it is written.

## Test

`tools/cases/run operator/certificates_spoils_own_authority`.

## Cost

None.
