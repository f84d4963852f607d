# A shorter retention freed nothing for an eighth of the old one

**Mended.** Broken promise.

## How it showed

The manual advises a shorter retention for a full disk. Runs that were far past the new one stayed for up to 21 hours, with the default of a week. [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

Each pass through the endings sets the time of the next by the retention of that moment, and logs it.

## Fix

A shard that adopts a shorter retention makes its passes through the endings and the index due at once.

## Test

`a_shorter_retention_does_not_wait_for_the_pass_that_the_longer_one_set`, in the simulator. The script that first showed the bug needs a fast clock and several minutes, and is not kept.
