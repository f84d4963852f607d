# Python could not write `IntEnum` keys or combined flags

**Mended.** Broken promise.

## How it showed

Found by an independent test of situations that other runtimes' users had met. The card was charged, the answer could not be written, and the run failed in doubt.

## Cause

Only a plain `int` counted as an integer key, and only single members as values of an enum.

## Fix

Both are written and read. A dict whose keys could never be written is refused when it is declared.

## Test

`tools/cases/run reports/enum_key_cannot_be_written reports/flags_cannot_be_written`, and `sdks/python/tests/test_declarations.py`.

## Cost

None.
