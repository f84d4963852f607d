# The Python and TypeScript clients hid that a listing was incomplete

**Mended.** Wrong answer.

## How it showed

[An independent test of the SDKs' clients](../finds/clients-under-storms.md) cancelled 14,000 runs between two pages of `runs()`, and got about 8,400 of them with no sign that any were missing. The cluster had [marked the page](listing-misses-runs.md).

## Cause

Both clients read only a page's `workflows` and `next`. They dropped `incomplete` and `silent`.

## Fix

The list that `runs` returns has both, gathered from all its pages, as the pages of Rust's client do. The client also logs a warning, for programs that do not look.
In Python it is a subclass of `list`. In TypeScript a whole listing is a plain array, with neither property.

Raising an error was rejected. Both marks mean only that runs *may* be missing, and a slow clock or a retired service that is down sets them on every listing. A program of `6fd6bd7e` would then fail where its listing was whole.

## Test

`sdks/python/tests/test_listings.py` and `sdks/typescript/test/listings.test.js`. The report's script is not among the cases, since 14,000 runs must end within its time limit.

## Cost

None.
