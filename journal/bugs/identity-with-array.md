# A listed call was made again if its identity left out a field inside an array

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. The list left out a null, as the guide says to, in an object in an array.

## Cause

Objects were compared by the listed fields, but arrays whole. So the step passed for another call.

## Fix

Arrays of one length are compared item by item.

## Test

`tools/cases/run operator/identity_with_array_charges_again`.

## Cost

None.
