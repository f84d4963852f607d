# After a restore, runs hid listed charges, or failed for charges that were in order

**Mended.** Wrong answer.

## How it showed

An independent test of backups found two forms, and the manual admitted the third. A run that used `continue_as` failed in doubt for a call from before the backup. A list that 6f4629af had restored was never checked at a run's end. And a run with children, predecessors or any earlier call ended cleanly, though it had bypassed a listed charge.

## Cause

The account went by counts, had two blanket excuses, and was not handed to successors.

## Fix

Each line is met, shown to be older, or named: see [the design](../restore-accounts.md). A child of a run that 6f4629af restored is still not checked, since that format does not say whose a line is.

## Test

`tools/cases/run operator/whole_log_fails_successor`, `tools/cases/run operator/old_restores_list_is_not_checked`. Also the simulator's `features/restore_accounts.rs`.

The first fix let two tries account for the same line: `tools/cases/run operator/upgrade_fails_restored_run`.

## Cost

With a whole log, some successes have leftovers, and some failures are in doubt, with nothing amiss.
