# A step failed for good for a crash that an unsaved row had caused

**Mended.** Wrong answer.

Found by an independent test of speculation.

## How it showed

A linked handler read an unsaved row and overflowed its stack. Its run failed, though the row was rolled back and the input was sound. For a minute, steps of other keys with the same input failed too.

## Cause

A verdict named the code and its input, and nothing of the state that the code had seen.

## Fix

The verdict names the key too, and whether the code had read anything unsaved. If it had, nothing fails: the step runs again once its slot has no unsaved write, and the slot's other steps wait behind it. Only a crash on saved rows is final.

## Test

`tools/cases/run speculation/quarantine_outlives_its_cause`.

## Cost

Code that crashes on any state may cost one more restart. One input that is sent to many keys costs a restart for each, as different inputs always did.
