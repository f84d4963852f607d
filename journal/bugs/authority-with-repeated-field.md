# `certificates` cannot sign with an authority whose name has a field twice

**Open.** Broken promise.

Shown by [an independent test of the fixes to the operator's tools](../finds/command-fixes.md).

## How it showed

With `DC=com, DC=skylark` in the name, it refused the authority's own key. It changed no file.

## Cause

`Certificates::issue` signs with rcgen, whose names hold one value for each field. The issuer then differs from the authority's name.

## Why it stays

It was not attempted. The name must be copied as bytes.

## Test

`tools/cases/run operator/authority_with_repeated_field`.
