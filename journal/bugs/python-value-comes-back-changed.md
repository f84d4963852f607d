# Python values came back changed

**Mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. A time lost its zone, an enum became text, a constructor added its fee twice, and unset fields came back set. A `NotRequired` key appeared as `None`. A client read `Paid` as `Unpaid`.

## Cause

Only some classes were read back, and only by `==`. A `TypedDict`'s markers were missed in hints that are text. A client took the first member of a union that fitted.

## Fix

Every write is read back, and compared part by part, with types and zones. A model's unset nulls are left out, but only where the reader has the same type: a reader with another may need them. A client takes the member that keeps most.

An unset field with another default still comes back set. Leaving it out would make a repeated start a conflict, and let a changed default alter stored rows.

## Test

`tools/cases/run python/value_comes_back_changed`, `tools/cases/run python/unchecked_write`, `tools/cases/run python/not_required_key_appears`, `tools/cases/run python/client_reads_wrong_member`, and `sdks/python/tests/test_round_trips.py`.

## Cost

A reading and a comparison for each write, which makes pydantic values several times slower to convert. More writes are refused, above all times in zones that have rules.
