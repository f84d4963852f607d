# After a restore, a child's try got an earlier child's refusal

**Mended.** Wrong answer.

## How it showed

An independent test of [the accounts](../restore-accounts.md) found it. A child's payment was declined before the backup, and the whole log had it under the parent's id. A second child's try went out under the old key, and was declined. So was that of a run whose earlier tries were made before and after a split of its home. The fix's own test then showed the same for two children's tries that were both lost.

## Cause

A key was known to be old only if the listed run or a predecessor on the same home had sent it. And a parent never heard which line a failed child had used.

## Fix

A restore first reads the whole backup for the steps that the listed keys name, and passes over a line whose outcome is there. That takes proof: a result in a journal, a service's outcome that survives the cuts, or a low watermark that passes a run which no shard has. A leader logs its own low watermark when it holds for a backup. The first attempt looked only at settled outcomes, and missed those of the last moments.

A home's next serial was not used, since no existing backup has it. A low watermark proves nothing about an incarnation that an earlier restore cut short, so a restore saves each home's last one in a row.

A failed child now reports a line that has a key, since that can no longer be an old one.

## Test

`features/restore_tries.rs`, `tools/cases/run operator/childs_new_refusal_is_replayed`, `tools/cases/run operator/whole_log_replays_childs_refusal`, `tools/cases/run operator/split_revives_old_refusal`.

## Cost

A restore with a list reads the backup once more. A backup logs one small item on each shard.
