# A dataclass of `Failure` stopped its worker from starting

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs.md). A dataclass with the field `reason` before another raised `TypeError` at import.

## Cause

`Failure` had class attributes for subclasses that do not call its constructor. `dataclass` takes those for the defaults of fields with the same names.

## Fix

`__getattr__` supplies them.

## Test

`tools/cases/run python/failure_dataclass_stops_worker`, and `sdks/python/tests/test_released_programs.py`.

## Cost

None.
