# After a restore, a child's try gets an earlier child's refusal

**Open.** Wrong answer.

## How it showed

An independent test of [the accounts](../restore-accounts.md) found it. A child's payment was declined before the backup, and the whole log had it under the parent's id. A second child's try went out under the old key, and was declined. The parent fails in doubt. So does a run whose earlier tries were made before and after a split of its home.

## Cause

A key is known to be old only if the listed run or a predecessor on the same home sent it.

## Why it stays

It was found too late to attempt. A restore would need each home's live runs and next serial, to know whose runs had ended in the backup.

## Test

`tools/cases/run operator/whole_log_replays_childs_refusal`, `tools/cases/run operator/split_revives_old_refusal`.
