# `init-cluster` refused a host name that ends in a dot

**Mended.** Broken promise.

Found by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

For such names that did not resolve yet, it exited with 1 and blamed `authority.key`. The release accepted them, and served without TLS.

## Cause

The dot went into the certificate, where it matches no name. [The new check](certificates-spoils-own-authority.md) then refused the certificate.

## Fix

`ClusterFile::issue_certificates` leaves the dot out, so such hosts work with TLS too.

## Test

`tools/cases/run operator/host_with_final_dot_is_refused`.

## Cost

None.
