# An untagged list dropped a field that a namesake vouched for

**Mended.** Lost data.

## How it showed

Found by an independent test of suspected losses. Fifteen lines lost `is_gift`, because their order had an `is_gift` too.

## Cause

A long value is checked in excerpts, which an untagged enum may read as another variant. The guard against that skipped any field whose name and value were written anywhere.

## Fix

A field is tried if it is written less often than it was given, in the whole value and again in each long part, uncut.

## Test

`tools/cases/run admitted/untagged_list_drops_field`, and `value::tests::type_changes`.

## Cost

Up to twice the readings, for a value that is not written back as it was. Past 256 such readings, only the excerpts judge.
