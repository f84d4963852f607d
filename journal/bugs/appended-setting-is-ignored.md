# A setting that was appended to the cluster file was ignored

**Mended.** Broken promise.

Found by [an independent test of the operator's tools](../finds/commands.md).

## How it showed

`retention_hours = 2160` on the last line left the retention at 168 hours, in silence.

## Cause

The file ends in the table `[nodes]`, whose names were checked only for a new cluster.

## Fix

A setting's name there counts as that setting, unless a service has the name. `up` warns of any other name that is no service.
A refusal would have kept machines that run with such a file from starting after an upgrade. For the same reason `up` [still accepts](edit-of-file-is-ignored.md) a changed count in `[nodes]`, and a machine's removal from `machines`. Neither has an effect.

## Test

`tools/cases/run operator/appended_setting_is_ignored`.

## Cost

A line that was ignored takes effect at the upgrade, even if it shortens the retention, [unless a longer one is at the top](appended-line-cuts-retention.md).
