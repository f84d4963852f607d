# `certificates` cannot sign with an authority whose name has a field twice

**Mended.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

With `DC=com, DC=skylark` in the name, it refused the authority's own key. It changed no file.

## Cause

`Certificates::issue` signed with rcgen, whose names hold one value for each field. The issuer then differed from the authority's name.

## Fix

`cluster/issuer.rs` puts the authority's name into the certificate as bytes, and signs that.

## Test

`tools/cases/run operator/authority_with_repeated_field`.

## Cost

Two libraries that rcgen already used are now direct dependencies.
